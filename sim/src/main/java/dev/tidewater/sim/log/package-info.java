/// A log in memory that can do all that Kafka can do to a client.
@NullMarked
package dev.tidewater.sim.log;

import org.jspecify.annotations.NullMarked;
