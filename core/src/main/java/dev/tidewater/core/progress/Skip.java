package dev.tidewater.core.progress;

/// Offsets that a bridged topic no longer held when they were to be read.
///
/// @param to the first that it still held
public record Skip(int partition, long from, long to) {}
