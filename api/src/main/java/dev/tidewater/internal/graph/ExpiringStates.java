package dev.tidewater.internal.graph;

import dev.tidewater.api.Context;
import dev.tidewater.api.State;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A keyed function some of whose states have a time to live.
public interface ExpiringStates {
    /// Begins the names of the states in which it notes what its timers watch.
    String SHELF = "tidewater.expiry";

    /// A value in the codec that its state declares.
    @SuppressWarnings("ArrayRecordComponent") // Carries bytes, and is never compared.
    record Unwrapped(byte[] value, long expiresMs) {}

    /// What a stored value holds, or null if its state has no time to live.
    @Nullable
    Unwrapped unwrap(String state, byte[] stored);

    /// Each time to live, by the name of its state.
    Map<String, Long> livesMs();

    /// The states as the job's function has declared them.
    List<State> declared();

    /// Whether its function is a built-in one whose own timers count on its states.
    boolean wrapsOwnTimers();

    /// A context as the job's function sees it, with the states that it declared.
    <K, O> Context<K, O> viewOf(Context<K, O> stored);
}
