package dev.tidewater.api;

import java.util.List;

/// Adds each value to its key's total, and emits that.
record RunningTotal<K, V, A>(Aggregate<V, A> aggregate, ValueState<A> state) implements KeyedFunction<K, V, A> {
    RunningTotal(Aggregate<V, A> aggregate) {
        this(aggregate, new ValueState<>("total", aggregate.codec()));
    }

    @Override
    public List<State> states() {
        return List.of(state);
    }

    @Override
    public void onEvent(V value, Context<K, A> context) {
        A before = context.get(state);
        A total = before == null
                ? aggregate.first().apply(value)
                : aggregate.add().apply(before, value);
        context.put(state, total);
        context.emit(total);
    }
}
