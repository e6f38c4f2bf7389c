/// Clusters of dozens or hundreds of workers, for counts and waits. Their outputs are counted, and not checked.
@NullMarked
package dev.tidewater.sim.large;

import org.jspecify.annotations.NullMarked;
