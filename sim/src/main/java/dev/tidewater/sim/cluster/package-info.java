/// The processes that drive the production state machines, as the real nodes do.
@NullMarked
package dev.tidewater.sim.cluster;

import org.jspecify.annotations.NullMarked;
