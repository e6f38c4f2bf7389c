package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import java.util.List;

/// Session windows. A session has one timer, which is set again if the session has grown by the time that it fires.
final class Sessions<K, V, A> implements KeyedFunction<K, V, Windowed<A>> {
    private record Session<A>(long startMs, long endMs, A total) {}

    private final long gapMs;
    private final Aggregate<V, A> aggregate;
    private final ValueState<Session<A>> open;

    Sessions(long gapMs, Aggregate<V, A> aggregate) {
        this.gapMs = gapMs;
        this.aggregate = aggregate;
        Codec<Session<A>> codec = Codecs.mapped(
                Stamped.codec(Stamped.codec(aggregate.codec())),
                stored -> new Session<>(
                        stored.stamp(), stored.value().stamp(), stored.value().value()),
                session -> new Stamped<>(session.startMs(), new Stamped<>(session.endMs(), session.total())));
        this.open = new ValueState<>("session", codec);
    }

    @Override
    public List<State> states() {
        return List.of(open);
    }

    @Override
    public void onEvent(V value, Context<K, Windowed<A>> context) {
        long nowMs = context.timeMs();
        Session<A> session = context.get(open);
        // A session that has outlived its end is left from a result that was rejected, and has no timer.
        if (session == null || session.endMs() <= nowMs) {
            context.setTimer(nowMs + gapMs, 0);
            context.put(
                    open, new Session<>(nowMs, nowMs + gapMs, aggregate.first().apply(value)));
        } else {
            long endMs = Math.max(session.endMs(), nowMs + gapMs);
            context.put(
                    open,
                    new Session<>(session.startMs(), endMs, aggregate.add().apply(session.total(), value)));
        }
    }

    @Override
    public void onTimer(long tag, Context<K, Windowed<A>> context) {
        Session<A> session = requireNonNull(context.get(open));
        if (session.endMs() > context.timeMs()) {
            context.setTimer(session.endMs(), 0);
        } else {
            context.remove(open);
            context.emit(new Windowed<>(session.startMs(), session.endMs(), context.timeMs(), session.total()));
        }
    }
}
