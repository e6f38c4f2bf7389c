package dev.tidewater.api;

import dev.tidewater.internal.graph.Leap;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.graph.Settled;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/// Pairs each value with those that the other side still holds, and then holds it for the join's interval. A timer's
/// tag is a left ticket, or the complement of a right one.
final class Joining<K, L, R> implements KeyedFunction<K, Either<L, R>, Joined<L, R>>, Settled, OwnTimers {
    static final long FOR_EVER = Long.MAX_VALUE;

    private final Shelf<L> lefts;
    private final Shelf<R> rights;
    private final long withinMs;
    /// A value is in many pairs, and what reads one may change it.
    private final UnaryOperator<L> copyOfLeft;

    private final UnaryOperator<R> copyOfRight;

    Joining(Codec<L> left, Codec<R> right, long withinMs) {
        this.lefts = new Shelf<>("left", left);
        this.rights = new Shelf<>("right", right);
        this.withinMs = withinMs;
        boolean copies = Rules.ofCaller() >= Rules.FOURTH;
        this.copyOfLeft = copies ? Copies.by(left) : UnaryOperator.identity();
        this.copyOfRight = copies ? Copies.by(right) : UnaryOperator.identity();
    }

    @Override
    public List<State> states() {
        return Stream.concat(lefts.states().stream(), rights.states().stream()).toList();
    }

    @Override
    public Map<String, String> settings() {
        return Map.of("interval", withinMs == FOR_EVER ? "for ever" : withinMs + " ms");
    }

    @Override
    public void onEvent(Either<L, R> either, Context<K, Joined<L, R>> context) {
        switch (either) {
            case Either.Left<L, R>(L left) -> {
                hold(context, lefts.add(context, left));
                rights.forEach(context, right -> context.emit(new Joined<>(copyOfLeft.apply(left), right)));
            }
            case Either.Right<L, R>(R right) -> {
                hold(context, ~rights.add(context, right));
                lefts.forEach(context, left -> context.emit(new Joined<>(left, copyOfRight.apply(right))));
            }
        }
    }

    private void hold(Context<K, ?> context, long tag) {
        if (withinMs != FOR_EVER) {
            context.setTimer(context.timeMs() + withinMs, tag);
        }
    }

    @Override
    public long timerWithout(Leap leap, long timeMs, long tag) {
        return leap.endMs(timeMs, withinMs);
    }

    @Override
    public void onTimer(long tag, Context<K, Joined<L, R>> context) {
        if (tag >= 0) {
            lefts.remove(context, tag);
        } else {
            rights.remove(context, ~tag);
        }
    }
}
