/// Makes plans, and runs their steps.
@NullMarked
package dev.tidewater.core.coordinator.moves;

import org.jspecify.annotations.NullMarked;
