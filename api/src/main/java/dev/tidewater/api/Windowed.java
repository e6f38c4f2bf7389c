package dev.tidewater.api;

/// The total of the window from `startMs` until just before `endMs`, which closed at logical time `timeMs`.
public record Windowed<A>(long startMs, long endMs, long timeMs, A value) {}
