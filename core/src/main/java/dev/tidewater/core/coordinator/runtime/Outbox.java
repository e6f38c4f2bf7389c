package dev.tidewater.core.coordinator.runtime;

import dev.tidewater.core.message.CoordinatorMessage;

/// A coordinator's connections to the writers. It never blocks, and drops messages to a writer that is away.
@FunctionalInterface
public interface Outbox {
    void send(long writer, CoordinatorMessage message);
}
