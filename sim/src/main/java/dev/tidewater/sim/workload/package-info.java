/// Jobs, and the producers that feed them.
@NullMarked
package dev.tidewater.sim.workload;

import org.jspecify.annotations.NullMarked;
