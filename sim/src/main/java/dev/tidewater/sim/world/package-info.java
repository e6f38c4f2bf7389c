/// Time, chance, machines and the network between them.
@NullMarked
package dev.tidewater.sim.world;

import org.jspecify.annotations.NullMarked;
