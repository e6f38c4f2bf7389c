/// What the store knows of the logs. It outlives a loss in Kafka, whose ledgers may go back with all the rest.
@NullMarked
package dev.tidewater.core.logbook;

import org.jspecify.annotations.NullMarked;
