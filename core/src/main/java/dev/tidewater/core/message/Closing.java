package dev.tidewater.core.message;

/// A burst of a sink's output that comes at regular times, as when many windows end together.
///
/// @param timeMs the logical time of the latest
/// @param lastsMs how long it takes until all of its records are acknowledged
public record Closing(long timeMs, long periodMs, long lastsMs) {}
