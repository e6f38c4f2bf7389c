/// The replicated log, as narrowly as the protocol needs it. Kafka and the simulator implement it.
@NullMarked
package dev.tidewater.core.log;

import org.jspecify.annotations.NullMarked;
