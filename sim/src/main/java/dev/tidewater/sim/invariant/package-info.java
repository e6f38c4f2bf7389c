/// The design's promises. Each is checked as soon as the log or the store changes.
@NullMarked
package dev.tidewater.sim.invariant;

import org.jspecify.annotations.NullMarked;
