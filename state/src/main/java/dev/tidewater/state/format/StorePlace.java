package dev.tidewater.state.format;

/// Where in the store a run or an extra starts.
public record StorePlace(StoreFile file, int offset) {}
