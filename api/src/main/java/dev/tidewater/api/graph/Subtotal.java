package dev.tidewater.api.graph;

/// The total of some values for the window that starts at `startMs`.
public record Subtotal(long startMs, Object total) {}
