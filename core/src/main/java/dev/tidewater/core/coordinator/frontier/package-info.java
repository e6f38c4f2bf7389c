/// Turns writers' reports into the exchanges' frontiers.
@NullMarked
package dev.tidewater.core.coordinator.frontier;

import org.jspecify.annotations.NullMarked;
