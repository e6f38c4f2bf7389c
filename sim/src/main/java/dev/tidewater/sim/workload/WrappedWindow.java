package dev.tidewater.sim.workload;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.State;
import dev.tidewater.internal.graph.FixedWindows;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.graph.Settled;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;

/// A built-in window with other code for its input. The engine still knows it as one, and gives it rows and totals.
///
/// @param change is applied to each value first
/// @param afterwards is told each value and its time, once the window has taken it
record WrappedWindow(
        KeyedFunction<Object, Object, Object> function,
        UnaryOperator<Object> change,
        ObjLongConsumer<Object> afterwards)
        implements KeyedFunction<Object, Object, Object>, Settled, OwnTimers, FixedWindows<Object, Object> {

    @SuppressWarnings("unchecked") // The graph has matched its types with its neighbours.
    private FixedWindows<Object, Object> windows() {
        return (FixedWindows<Object, Object>) function;
    }

    @Override
    public List<State> states() {
        return function.states();
    }

    @Override
    public Map<String, String> settings() {
        return ((Settled) function).settings();
    }

    @Override
    public void onEvent(Object value, Context<Object, Object> context) {
        function.onEvent(change.apply(value), context);
        afterwards.accept(value, context.timeMs());
    }

    @Override
    public boolean sharesValues() {
        return windows().sharesValues();
    }

    @Override
    public void add(Object value, long nowMs, Open<Object> open) {
        windows().add(change.apply(value), nowMs, open);
        afterwards.accept(value, nowMs);
    }

    @Override
    public void onTimer(long tag, Context<Object, Object> context) {
        function.onTimer(tag, context);
    }

    @Override
    public Aggregate<Object, Object> aggregate() {
        return windows().aggregate();
    }

    @Override
    public Codec<Object> totalCodec() {
        return windows().totalCodec();
    }

    @Override
    public long closingMs(long startMs, long nowMs) {
        return windows().closingMs(startMs, nowMs);
    }

    @Override
    public void merge(long startMs, Object more, long nowMs, Open<Object> open) {
        windows().merge(startMs, more, nowMs, open);
    }

    @Override
    public Object result(long startMs, long closingMs, Object total) {
        return windows().result(startMs, closingMs, total);
    }
}
