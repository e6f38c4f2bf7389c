/// Runs a job on one machine, with no broker, and with none of the engine's code.
@NullMarked
package dev.tidewater.testkit;

import org.jspecify.annotations.NullMarked;
