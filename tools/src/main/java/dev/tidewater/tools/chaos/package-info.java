/// Faults for a cluster of real processes, and the check of its promises against what its clients saw.
@NullMarked
package dev.tidewater.tools.chaos;

import org.jspecify.annotations.NullMarked;
