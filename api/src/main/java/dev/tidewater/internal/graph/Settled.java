package dev.tidewater.internal.graph;

import java.util.Map;

/// A built-in operator whose stored state or timers were worked out from some of its settings. A new value could not
/// apply to those, so an upgrade may not change them.
public interface Settled {
    /// Each setting's value in words, by its name.
    Map<String, String> settings();
}
