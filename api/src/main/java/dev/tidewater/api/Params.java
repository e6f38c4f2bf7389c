package dev.tidewater.api;

import java.util.Map;

/// The job's `--param NAME=VALUE` settings.
public final class Params {
    private final Map<String, String> values;

    public Params(Map<String, String> values) {
        this.values = Map.copyOf(values);
    }

    /// Returns the parameter as it was typed, or `fallback` if it was not given.
    public String text(String name, String fallback) {
        return values.getOrDefault(name, fallback);
    }
}
