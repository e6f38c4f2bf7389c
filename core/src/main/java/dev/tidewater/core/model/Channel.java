package dev.tidewater.core.model;

/// Somewhere that a stage's bins send records. A bin numbers its records for each channel from 0.
public sealed interface Channel {
    /// An output topic. A bin writes to the partition with its lane's number, exactly once, behind a fence.
    record Sink(String topic) implements Channel {}

    /// The lanes of a later stage, written at least once.
    record Exchange(int stage) implements Channel {}

    /// The lanes of a source, to which records found elsewhere are copied at least once.
    record Forward(int stage) implements Channel {}
}
