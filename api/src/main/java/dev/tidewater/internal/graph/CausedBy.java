package dev.tidewater.internal.graph;

import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/// The function of a [Node.Transform] that passes values by the kind of input which caused them in their stage.
public enum CausedBy implements BiFunction<Object, Object, @Nullable Object> {
    /// A source's events, or the records that an earlier stage has sent.
    EVENTS,
    /// Timers, and the closings of windows.
    TIMERS;

    /// What becomes of a value that an event has caused.
    @Override
    public @Nullable Object apply(Object key, Object value) {
        return this == EVENTS ? value : null;
    }

    /// What becomes of a value at any transform, if a timer has caused it.
    public static @Nullable Object applyForTimer(Node.Transform node, Object key, Object value) {
        if (node.function() instanceof CausedBy wanted) {
            return wanted == TIMERS ? value : null;
        }
        return node.function().apply(key, value);
    }
}
