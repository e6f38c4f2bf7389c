/// A job with which the simulator and `tidewater chaos` test the engine. Users' tests have no need of it.
@NullMarked
package dev.tidewater.testkit.workload;

import org.jspecify.annotations.NullMarked;
