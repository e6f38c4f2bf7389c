package dev.tidewater.internal.graph;

/// Marks the engine's own subclass of a linked set or map whose lookups differ only in that they refuse null.
/// It must not lie among the codecs, of which a job can get its own copy.
public interface RefusesNull {}
