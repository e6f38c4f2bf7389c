package dev.tidewater.api.graph;

import dev.tidewater.api.Context;
import dev.tidewater.api.State;
import java.util.List;
import java.util.Map;

/// A keyed function some of whose states have a time to live.
public interface ExpiringStates {
    /// Each time to live, by the name of its state.
    Map<String, Long> livesMs();

    /// The states as the job's function has declared them.
    List<State> declared();

    /// A context as the job's function sees it, with the states that it declared.
    <K, O> Context<K, O> viewOf(Context<K, O> stored);
}
