package dev.tidewater.core.bridge;

import dev.tidewater.core.log.Log;

/// How many partitions somebody else's topic has. One that is added later has no record that arrived before `atMs`.
///
/// @param count 0 while that is not known
public record PartitionCount(int count, long atMs) {
    /// The latest answer. [Log#recountPartitions] asks for another.
    public static PartitionCount of(Log log, String topic, long presentMs) {
        return new PartitionCount(log.partitions(topic), presentMs - log.partitionsAgeMs(topic));
    }
}
