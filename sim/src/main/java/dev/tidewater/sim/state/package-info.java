/// Keyed state, disks and the checkpoint store, in plain collections.
@NullMarked
package dev.tidewater.sim.state;

import org.jspecify.annotations.NullMarked;
