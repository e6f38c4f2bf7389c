package dev.tidewater.api;

import dev.tidewater.internal.graph.Leap;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.graph.Settled;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/// Holds each value until its own time plus the delay. Each has its own timer, so one that is rejected takes no
/// other with it.
final class Ordering<K, V> implements KeyedFunction<K, V, Ordering.Sorted<V>>, Settled, OwnTimers {
    record Sorted<V>(boolean inOrder, V value) {}

    private final ToLongFunction<V> ownTimeMs;
    private final long delayMs;
    private final Shelf<V> held;

    Ordering(ToLongFunction<V> ownTimeMs, long delayMs, Codec<V> codec) {
        this.ownTimeMs = ownTimeMs;
        this.delayMs = delayMs;
        this.held = new Shelf<>("held-" + delayMs + "ms", codec);
    }

    @Override
    public List<State> states() {
        return held.states();
    }

    @Override
    public Map<String, String> settings() {
        return Map.of("delay", delayMs + " ms");
    }

    @Override
    public void onEvent(V value, Context<K, Sorted<V>> context) {
        long ownMs = ownTimeMs.applyAsLong(value);
        long dueMs = context.timeMs() - delayMs;
        if (ownMs > dueMs && ownMs <= context.timeMs() + Horizon.MAX_EARLY_MS) {
            context.setTimer(ownMs + delayMs, held.add(context, value));
        } else {
            context.emit(new Sorted<>(ownMs == dueMs, value));
        }
    }

    /// All held values move or none, so that they stay in order. After a leap that is shorter than the delay, some may
    /// be from before it, and have to wait for their own times.
    @Override
    public long timerWithout(Leap leap, long timeMs, long tag) {
        return leap.byMs() >= delayMs ? leap.dueMs(timeMs) : timeMs;
    }

    @Override
    public void onTimer(long ticket, Context<K, Sorted<V>> context) {
        V value = held.get(context, ticket);
        held.remove(context, ticket);
        context.emit(new Sorted<>(true, value));
    }
}
