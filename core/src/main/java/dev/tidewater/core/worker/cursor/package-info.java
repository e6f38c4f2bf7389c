/// Reads a lane and applies its records and timers to the bins that stand at one place in it.
@NullMarked
package dev.tidewater.core.worker.cursor;

import org.jspecify.annotations.NullMarked;
