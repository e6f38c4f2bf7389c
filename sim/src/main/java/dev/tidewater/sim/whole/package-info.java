/// The one run that has every feature and every way to begin again. [dev.tidewater.sim.whole.WholeRun] draws it.
@NullMarked
package dev.tidewater.sim.whole;

import org.jspecify.annotations.NullMarked;
