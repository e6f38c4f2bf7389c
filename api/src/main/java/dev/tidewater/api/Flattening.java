package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Function;

/// Replaces each value with any number of others.
record Flattening<K, V, R>(Function<V, ? extends Iterable<R>> function) implements KeyedFunction<K, V, R> {
    @Override
    public List<State> states() {
        return List.of();
    }

    @Override
    public void onEvent(V value, Context<K, R> context) {
        requireNonNull(function.apply(value), "flatMap gave null").forEach(context::emit);
    }
}
