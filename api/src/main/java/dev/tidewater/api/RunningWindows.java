package dev.tidewater.api;

import dev.tidewater.internal.graph.FixedWindows;
import dev.tidewater.internal.graph.Leap;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.graph.Settled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Windows that keep their totals once they have closed. A window's start is the tag of the timers that send it, and
/// of the one that forgets it.
final class RunningWindows<K, V, A> implements KeyedFunction<K, V, Either<Windowed<A>, V>>, Settled, OwnTimers {
    private final Windows<V> windows;
    private final FixedWindowing<K, V, A> windowing;
    private final Horizon horizon;
    private final MapState<Long, KeptTotal<A>> totals;

    RunningWindows(Windows<V> windows, Horizon horizon, Aggregate<V, A> aggregate, boolean isGuarded) {
        this.windows = windows;
        this.windowing = new FixedWindowing<>(windows, aggregate, isGuarded);
        this.horizon = horizon;
        this.totals = new MapState<>("totals-" + windows.shape(), Codecs.longs(), KeptTotal.codec(aggregate.codec()));
    }

    @Override
    public List<State> states() {
        return List.of(totals);
    }

    @Override
    public Map<String, String> settings() {
        Map<String, String> settings = new HashMap<>(windowing.settings());
        settings.put("lateness", horizon.latenessMs() + " ms");
        return settings;
    }

    @Override
    public boolean sharesValues() {
        return windowing.sharesValues();
    }

    @Override
    public void onEvent(V value, Context<K, Either<Windowed<A>, V>> context) {
        long nowMs = context.timeMs();
        if (horizon.admits(windows.timeOf(value, nowMs), nowMs)) {
            windowing.add(value, nowMs, new Kept(context));
        } else {
            context.emit(new Either.Right<>(value));
        }
    }

    @Override
    public long timerWithout(Leap leap, long timeMs, long startMs) {
        return windowing.timerWithout(leap, timeMs, startMs);
    }

    @Override
    public byte[] valueWithout(Leap leap, String state, byte[] entry, byte[] value) {
        long startMs = Codecs.decode(totals.keyCodec(), entry);
        return Leap.changed(
                totals.codec(),
                value,
                kept -> new KeptTotal<>(timerWithout(leap, kept.closingMs(), startMs), kept.isSent(), kept.total()));
    }

    @Override
    public void onTimer(long startMs, Context<K, Either<Windowed<A>, V>> context) {
        long nowMs = context.timeMs();
        KeptTotal<A> kept = context.get(totals, startMs);
        if (kept == null || (!kept.isSent() && kept.closingMs() != nowMs)) {
            return;
        }
        long untilMs = horizon.passesMs(startMs + windows.sizeMs);
        if (untilMs > nowMs) {
            context.put(totals, startMs, new KeptTotal<>(nowMs, true, kept.total()));
            context.setTimer(untilMs, startMs);
        } else {
            context.remove(totals, startMs);
        }
        if (!kept.isSent()) {
            context.emit(new Either.Left<>(windowing.result(startMs, nowMs, kept.total())));
        }
    }

    /// A key's windows, of which one that has closed opens again when it is updated.
    private final class Kept implements FixedWindows.Open<A> {
        private final Context<K, ?> context;
        private long foundClosingMs;

        Kept(Context<K, ?> context) {
            this.context = context;
        }

        @Override
        public @Nullable A total(long startMs) {
            KeptTotal<A> kept = context.get(totals, startMs);
            if (kept == null) {
                return null;
            }
            foundClosingMs = kept.closingMs();
            return kept.total();
        }

        @Override
        public void open(long startMs, long closingMs, A total) {
            context.setTimer(closingMs, startMs);
            context.put(totals, startMs, new KeptTotal<>(closingMs, false, total));
        }

        @Override
        public void update(long startMs, A total) {
            if (foundClosingMs > context.timeMs()) {
                context.put(totals, startMs, new KeptTotal<>(foundClosingMs, false, total));
            } else {
                open(startMs, windowing.closingMs(startMs, context.timeMs()), total);
            }
        }
    }
}
