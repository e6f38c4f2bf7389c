package dev.tidewater.testkit;

/// A sink's record, decoded, with the logical time of the event or timer that caused it.
public record Emitted<K, V>(K key, V value, long timeMs) {}
