/// Exchanges over TCP in place of Kafka lanes, as a rival to be measured. It works on one machine only.
@NullMarked
package dev.tidewater.node.exchange;

import org.jspecify.annotations.NullMarked;
