package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.graph.OwnTimers;
import dev.tidewater.api.graph.Sealing;
import dev.tidewater.api.graph.Settled;
import java.util.List;
import java.util.Map;

/// Tumbling and sliding windows. An open window is one entry and one timer, both named by the window's start.
final class FixedWindowing<K, V, A> implements KeyedFunction<K, V, Windowed<A>>, Settled, OwnTimers, Sealing {
    private final Windows<V> windows;
    private final Aggregate<V, A> aggregate;

    /// Each total is stamped with its closing time. One that has outlived it is left from a result that was rejected,
    /// and has no timer: values added to it would never come out.
    private final MapState<Long, Stamped<A>> open;

    FixedWindowing(Windows<V> windows, Aggregate<V, A> aggregate) {
        this.windows = windows;
        this.aggregate = aggregate;
        this.open = new MapState<>("windows-" + windows.shape(), Codecs.longs(), Stamped.codec(aggregate.codec()));
    }

    @Override
    public List<State> states() {
        return List.of(open);
    }

    @Override
    public Map<String, String> settings() {
        return Map.of(
                "size", windows.sizeMs + " ms", "slide", windows.slideMs + " ms", "closing", windows.closingInWords);
    }

    @Override
    public void onEvent(V value, Context<K, Windowed<A>> context) {
        long timeMs = windows.timeOf(value, context.timeMs());
        long startMs = Math.subtractExact(timeMs, Math.floorMod(timeMs, windows.slideMs));
        for (;
                Math.addExact(startMs, windows.sizeMs) > timeMs;
                startMs = Math.subtractExact(startMs, windows.slideMs)) {
            add(value, startMs, context);
        }
    }

    private void add(V value, long startMs, Context<K, Windowed<A>> context) {
        Long entry = startMs;
        Stamped<A> total = context.get(open, entry);
        if (total == null || total.stamp() <= context.timeMs()) {
            if (total != null && context instanceof Sealing.Passing passing) {
                passing.onSealedCell();
            }
            long closingMs = windows.closing.timeMs(startMs, startMs + windows.sizeMs, context.timeMs());
            context.setTimer(closingMs, startMs);
            context.put(open, entry, new Stamped<>(closingMs, aggregate.first().apply(value)));
        } else {
            context.put(
                    open, entry, new Stamped<>(total.stamp(), aggregate.add().apply(total.value(), value)));
        }
    }

    @Override
    public void onTimer(long startMs, Context<K, Windowed<A>> context) {
        A total = requireNonNull(context.get(open, startMs)).value();
        context.remove(open, startMs);
        context.emit(new Windowed<>(startMs, startMs + windows.sizeMs, context.timeMs(), total));
    }
}
