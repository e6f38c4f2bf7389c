/// The fleet job, which `docs/fleet-job.md` defines.
@NullMarked
package dev.tidewater.fleet;

import org.jspecify.annotations.NullMarked;
