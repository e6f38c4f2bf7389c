package dev.tidewater.api.graph;

/// Marks a codec that writes a value again with the fields that it had read without knowing them.
public interface KeepsUnknownFields {}
