/// Saves bins as checkpoints, and loads them again.
@NullMarked
package dev.tidewater.core.worker.checkpoint;

import org.jspecify.annotations.NullMarked;
