package dev.tidewater.api;

import dev.tidewater.internal.graph.Leap;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.graph.Settled;
import java.util.List;
import java.util.Map;

/// Session windows. A session has a timer, which is set again if the session has grown by the time that it fires.
///
/// A session stores how long after its last value its end is, so an upgrade's longer gap holds for it too. A shorter
/// one
/// never brings that end forward, since no timer would send the session then. In the first format the gap must stay.
final class Sessions<K, V, A> implements KeyedFunction<K, V, Windowed<A>>, Settled, OwnTimers {
    /// @param endMs a timer fires for it by then
    private record Session<A>(long startMs, long endMs, long gapMs, A total) {}

    private final long gapMs;
    private final boolean storesGap;
    /// By the earlier rules an end did move forward, and the key's next event sent the session.
    private final boolean keepsEnds = Rules.ofCaller() >= Rules.FOURTH;

    private final Aggregate<V, A> aggregate;
    private final ValueState<Session<A>> open;

    Sessions(long gapMs, Aggregate<V, A> aggregate, boolean isOfFirstFormat) {
        this.storesGap = !isOfFirstFormat;
        this.gapMs = gapMs;
        this.aggregate = aggregate;
        Codec<Stamped<A>> gapAndTotal = storesGap
                ? Stamped.codec(aggregate.codec())
                : Codecs.mapped(aggregate.codec(), total -> new Stamped<>(gapMs, total), Stamped::value);
        Codec<Session<A>> codec = Codecs.mapped(
                Stamped.codec(Stamped.codec(gapAndTotal)),
                stored -> {
                    Stamped<A> rest = stored.value().value();
                    return new Session<>(stored.stamp(), stored.value().stamp(), rest.stamp(), rest.value());
                },
                session -> new Stamped<>(
                        session.startMs, new Stamped<>(session.endMs, new Stamped<>(session.gapMs, session.total))));
        this.open = new ValueState<>("session", codec);
    }

    @Override
    public List<State> states() {
        return List.of(open);
    }

    @Override
    public Map<String, String> settings() {
        return storesGap ? Map.of() : Map.of("gap", gapMs + " ms");
    }

    @Override
    public void onEvent(V value, Context<K, Windowed<A>> context) {
        long nowMs = context.timeMs();
        Session<A> session = context.get(open);
        // A session that has outlived its end is left from a result that was rejected, and has no timer.
        if (session == null || session.endMs <= nowMs || endOf(session) <= nowMs) {
            if (session != null && session.endMs > nowMs) {
                emit(session, context);
            }
            context.setTimer(nowMs + gapMs, 0);
            context.put(
                    open,
                    new Session<>(nowMs, nowMs + gapMs, gapMs, aggregate.first().apply(value)));
        } else {
            long endMs = Math.max(endOf(session), nowMs + gapMs);
            if (endMs < session.endMs) {
                context.setTimer(endMs, 0);
            }
            context.put(
                    open,
                    new Session<>(
                            session.startMs,
                            endMs,
                            keepsEnds ? endMs - nowMs : gapMs,
                            aggregate.add().apply(session.total, value)));
        }
    }

    /// After a change of the gap, a timer may be left from a session that has ended.
    @Override
    public byte[] valueWithout(Leap leap, String state, byte[] entry, byte[] value) {
        return Leap.changed(open.codec(), value, session -> {
            long endMs = leap.endMs(session.endMs, session.gapMs);
            long startMs = Math.min(leap.pastMs(session.startMs), endMs - session.gapMs);
            return new Session<>(startMs, endMs, session.gapMs, session.total);
        });
    }

    @Override
    public void onTimer(long tag, Context<K, Windowed<A>> context) {
        Session<A> session = context.get(open);
        if (session == null) {
            return;
        }
        long endMs = endOf(session);
        if (endMs > context.timeMs()) {
            context.setTimer(endMs, 0);
            if (endMs != session.endMs) {
                context.put(open, new Session<>(session.startMs, endMs, gapMs, session.total));
            }
        } else {
            context.remove(open);
            emit(session, context);
        }
    }

    /// By this version's gap.
    private long endOf(Session<A> session) {
        long endMs = session.endMs - session.gapMs + gapMs;
        return keepsEnds ? Math.max(endMs, session.endMs) : endMs;
    }

    private void emit(Session<A> session, Context<K, Windowed<A>> context) {
        context.emit(new Windowed<>(session.startMs, endOf(session), context.timeMs(), session.total));
    }
}
