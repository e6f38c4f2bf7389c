package dev.tidewater.api.fields;

/// Marks the engine's own subclass of a linked set or map whose lookups differ only in that they refuse null.
public interface RefusesNull {}
