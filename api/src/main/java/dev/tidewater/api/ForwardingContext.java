package dev.tidewater.api;

import org.jspecify.annotations.Nullable;

/// Passes all but its output on to another context, for an operator that wraps a function.
abstract class ForwardingContext<K, O> implements Context<K, O> {
    private final Context<K, ?> outer;

    ForwardingContext(Context<K, ?> outer) {
        this.outer = outer;
    }

    @Override
    public K key() {
        return outer.key();
    }

    @Override
    public long timeMs() {
        return outer.timeMs();
    }

    @Override
    public void setTimer(long timeMs, long tag) {
        outer.setTimer(timeMs, tag);
    }

    @Override
    public <T> @Nullable T get(ValueState<T> state) {
        return outer.get(state);
    }

    @Override
    public <T> void put(ValueState<T> state, T value) {
        outer.put(state, value);
    }

    @Override
    public void remove(ValueState<?> state) {
        outer.remove(state);
    }

    @Override
    public <M, T> @Nullable T get(MapState<M, T> state, M entry) {
        return outer.get(state, entry);
    }

    @Override
    public <M> void expect(MapState<M, ?> state, M entry) {
        outer.expect(state, entry);
    }

    @Override
    public <M, T> void put(MapState<M, T> state, M entry, T value) {
        outer.put(state, entry, value);
    }

    @Override
    public <M> void remove(MapState<M, ?> state, M entry) {
        outer.remove(state, entry);
    }

    @Override
    public <T> T get(TableView<T> view) {
        return outer.get(view);
    }

    @Override
    public void count(String name, long amount) {
        outer.count(name, amount);
    }
}
