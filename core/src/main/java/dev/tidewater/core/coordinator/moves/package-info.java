/// Runs the steps of plans.
@NullMarked
package dev.tidewater.core.coordinator.moves;

import org.jspecify.annotations.NullMarked;
