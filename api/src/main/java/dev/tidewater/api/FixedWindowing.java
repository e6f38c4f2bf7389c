package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.graph.CheckedMerge;
import dev.tidewater.api.graph.Mergeable;
import dev.tidewater.api.graph.OwnTimers;
import dev.tidewater.api.graph.Sealing;
import dev.tidewater.api.graph.Settled;
import dev.tidewater.api.graph.Subtotal;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/// Tumbling and sliding windows. An open window is one entry and one timer, both named by the window's start.
final class FixedWindowing<K, V, A>
        implements KeyedFunction<K, V, Windowed<A>>, Settled, OwnTimers, Sealing, Mergeable<V, A> {
    private final Windows<V> windows;
    private final Aggregate<V, A> aggregate;
    private final @Nullable CheckedMerge<A> merge;

    /// Each total is stamped with its closing time. One that has outlived it is left from a result that was rejected,
    /// and has no timer: values added to it would never come out.
    private final MapState<Long, Stamped<A>> open;

    FixedWindowing(Windows<V> windows, Aggregate<V, A> aggregate) {
        this.windows = windows;
        this.aggregate = aggregate;
        this.merge = aggregate.merge() == null ? null : new CheckedMerge<>(aggregate);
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
    public Aggregate<V, A> aggregate() {
        return aggregate;
    }

    @Override
    public void forEachStart(V value, long nowMs, LongConsumer action) {
        long timeMs = windows.timeOf(value, nowMs);
        long startMs = Math.subtractExact(timeMs, Math.floorMod(timeMs, windows.slideMs));
        for (;
                Math.addExact(startMs, windows.sizeMs) > timeMs;
                startMs = Math.subtractExact(startMs, windows.slideMs)) {
            action.accept(startMs);
        }
    }

    @Override
    public long closingMs(long startMs, long nowMs) {
        return windows.closing.timeMs(startMs, startMs + windows.sizeMs, nowMs);
    }

    @Override
    public void onEvent(V value, Context<K, Windowed<A>> context) {
        if (value instanceof Subtotal(long startMs, Object total)) {
            add(Erasure.<A>erase(total), startMs, Function.identity(), requireNonNull(merge)::apply, context);
        } else {
            forEachStart(
                    value,
                    context.timeMs(),
                    startMs -> add(value, startMs, aggregate.first(), aggregate.add(), context));
        }
    }

    private <T> void add(
            T value, long startMs, Function<T, A> first, BiFunction<A, T, A> add, Context<K, Windowed<A>> context) {
        Long entry = startMs;
        Stamped<A> total = context.get(open, entry);
        if (total == null || total.stamp() <= context.timeMs()) {
            if (total != null && context instanceof Sealing.Passing passing) {
                passing.onSealedCell();
            }
            long closingMs = closingMs(startMs, context.timeMs());
            context.setTimer(closingMs, startMs);
            context.put(open, entry, new Stamped<>(closingMs, first.apply(value)));
        } else {
            context.put(open, entry, new Stamped<>(total.stamp(), add.apply(total.value(), value)));
        }
    }

    @Override
    public void onTimer(long startMs, Context<K, Windowed<A>> context) {
        A total = requireNonNull(context.get(open, startMs)).value();
        context.remove(open, startMs);
        context.emit(new Windowed<>(startMs, startMs + windows.sizeMs, context.timeMs(), total));
    }
}
