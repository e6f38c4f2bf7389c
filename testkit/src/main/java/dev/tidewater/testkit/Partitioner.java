package dev.tidewater.testkit;

/// Gives a key's home among the lanes of a source.
@FunctionalInterface
public interface Partitioner {
    int laneOf(byte[] key, int lanes);
}
