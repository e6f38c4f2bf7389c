/// What goes wrong, and what operators do meanwhile.
@NullMarked
package dev.tidewater.sim.fault;

import org.jspecify.annotations.NullMarked;
