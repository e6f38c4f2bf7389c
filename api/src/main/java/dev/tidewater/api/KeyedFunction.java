package dev.tidewater.api;

import java.util.List;

/// Stateful logic for one key at a time. Threads share the instance, so it keeps nothing in its own fields.
///
/// If a call throws, its input is rejected, and all that the input caused in this stage is undone. The engine may
/// also abandon a call and make it again.
public interface KeyedFunction<K, I, O> {
    /// Every state that the function uses.
    List<State> states();

    void onEvent(I value, Context<K, O> context);

    default void onTimer(long tag, Context<K, O> context) {}
}
