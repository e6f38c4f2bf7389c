package dev.tidewater.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.internal.graph.Leap;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.graph.Settled;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/// Pairs each value with the other side's values of its windows, and holds it until those close. A timer's tag is the
/// start of the window that it empties.
final class WindowJoining<K, L, R>
        implements KeyedFunction<K, Either<L, R>, Either<Windowed<Joined<L, R>>, Either<L, R>>>, Settled, OwnTimers {
    /// So that a large window does not take a call past its limit for changes of state.
    private static final int REMOVALS_AT_ONCE = 1_000;

    private final Windows<Either<L, R>> windows;
    private final long graceMs;
    private final Held<L> lefts;
    private final Held<R> rights;

    WindowJoining(Codec<L> left, Codec<R> right, Windows<Either<L, R>> windows) {
        this.windows = windows;
        this.graceMs = windows.graceMs.orElseThrow(() -> new IllegalArgumentException(
                "a window join has to know which values are late: give byOwnTime a grace in place of a rule"));
        this.lefts = new Held<>("left-" + windows.shape(), left);
        this.rights = new Held<>("right-" + windows.shape(), right);
    }

    @Override
    public List<State> states() {
        return List.of(lefts.counts, lefts.values, rights.counts, rights.values);
    }

    @Override
    public Map<String, String> settings() {
        return windows.settings();
    }

    @Override
    public void onEvent(Either<L, R> either, Context<K, Either<Windowed<Joined<L, R>>, Either<L, R>>> context) {
        long nowMs = context.timeMs();
        long ownMs = windows.timeOf(either, nowMs);
        if (!new Horizon(windows.sizeMs + graceMs).admits(ownMs, nowMs)) {
            context.emit(new Either.Right<>(either));
            return;
        }
        for (long startMs = ownMs - Math.floorMod(ownMs, windows.slideMs);
                startMs + windows.sizeMs > ownMs;
                startMs -= windows.slideMs) {
            long endMs = startMs + windows.sizeMs;
            if (endMs + graceMs <= nowMs) {
                context.emit(new Either.Right<>(either));
                return;
            }
            Consumer<Joined<L, R>> emit =
                    pair -> context.emit(new Either.Left<>(new Windowed<>(endMs - windows.sizeMs, endMs, nowMs, pair)));
            boolean isFirst = switch (either) {
                case Either.Left<L, R>(L left) -> {
                    rights.forEach(context, startMs, right -> emit.accept(new Joined<>(lefts.copy.apply(left), right)));
                    yield lefts.add(context, startMs, left);
                }
                case Either.Right<L, R>(R right) -> {
                    lefts.forEach(context, startMs, left -> emit.accept(new Joined<>(left, rights.copy.apply(right))));
                    yield rights.add(context, startMs, right);
                }
            };
            if (isFirst) {
                context.setTimer(endMs + graceMs, startMs);
            }
        }
    }

    @Override
    public boolean emitsOnTimers() {
        return false;
    }

    @Override
    public long timerWithout(Leap leap, long timeMs, long tag) {
        return leap.endMs(timeMs, windows.sizeMs + graceMs);
    }

    @Override
    public void onTimer(long startMs, Context<K, Either<Windowed<Joined<L, R>>, Either<L, R>>> context) {
        if (lefts.removeSome(context, startMs) + rights.removeSome(context, startMs) > 0) {
            context.setTimer(context.timeMs() + 1, startMs);
        }
    }

    /// One side's values, by their window's start and their place in it.
    private static final class Held<T> {
        final MapState<Long, Long> counts;
        final MapState<Stamped<Long>, T> values;
        /// A value is in many pairs, and what reads one may change it.
        final UnaryOperator<T> copy;

        Held(String name, Codec<T> codec) {
            counts = new MapState<>(name + "-counts", Codecs.longs(), Codecs.longs());
            values = new MapState<>(name, Stamped.codec(Codecs.longs()), codec);
            copy = Copies.by(codec);
        }

        private long count(Context<?, ?> context, long startMs) {
            return requireNonNullElse(context.get(counts, startMs), 0L);
        }

        /// Returns whether it is this side's first in the window.
        boolean add(Context<?, ?> context, long startMs, T value) {
            long count = count(context, startMs);
            context.put(values, new Stamped<>(startMs, count), value);
            context.put(counts, startMs, count + 1);
            return count == 0;
        }

        void forEach(Context<?, ?> context, long startMs, Consumer<T> visitor) {
            long count = count(context, startMs);
            for (long place = 0; place < count; place++) {
                context.expect(values, new Stamped<>(startMs, place));
            }
            for (long place = 0; place < count; place++) {
                visitor.accept(requireNonNull(context.get(values, new Stamped<>(startMs, place))));
            }
        }

        /// Returns how many are left.
        long removeSome(Context<?, ?> context, long startMs) {
            long count = count(context, startMs);
            long left = Math.max(0, count - REMOVALS_AT_ONCE);
            for (long place = left; place < count; place++) {
                context.remove(values, new Stamped<>(startMs, place));
            }
            if (left == 0) {
                context.remove(counts, startMs);
            } else {
                context.put(counts, startMs, left);
            }
            return left;
        }
    }
}
