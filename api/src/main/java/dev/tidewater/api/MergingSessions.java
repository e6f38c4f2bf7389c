package dev.tidewater.api;

import dev.tidewater.internal.graph.Leap;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.graph.Settled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/// Sessions by the values' own times. They are kept in order of their starts, which are also their timers' tags.
///
/// A timer first sends its session, and then forgets it. One that finds its session gone does nothing, and one that is
/// too early is set again.
final class MergingSessions<K, V, A> implements KeyedFunction<K, V, Either<Revision<A>, V>>, Settled, OwnTimers {
    /// One that is unsent after `closingMs` had its result rejected. It has no timer until another value joins it.
    private record Session<A>(long endMs, long closingMs, boolean isSent, A total) {}

    private final ToLongFunction<V> ownTimeMs;
    private final long gapMs;
    private final Horizon horizon;
    private final Aggregate<V, A> aggregate;
    private final BinaryOperator<A> merge;
    /// What reads a withdrawal may change its total.
    private final UnaryOperator<A> copy;

    private final SortedMapState<Long, Session<A>> byStart;

    MergingSessions(ToLongFunction<V> ownTimeMs, long gapMs, Horizon horizon, Aggregate<V, A> aggregate) {
        if (aggregate.merge() == null) {
            throw new IllegalArgumentException(
                    "a late value can join two sessions, so their aggregate needs a merge: add one with withMerge");
        }
        this.ownTimeMs = ownTimeMs;
        this.gapMs = gapMs;
        this.horizon = horizon;
        this.aggregate = aggregate;
        this.merge = aggregate.merge();
        this.copy = Copies.by(aggregate.codec());
        this.byStart = new SortedMapState<>(
                "sessions",
                Codecs.longs(),
                Codecs.mapped(
                        Stamped.codec(KeptTotal.codec(aggregate.codec())),
                        stored -> new Session<>(
                                stored.stamp(),
                                stored.value().closingMs(),
                                stored.value().isSent(),
                                stored.value().total()),
                        session -> new Stamped<>(
                                session.endMs, new KeptTotal<>(session.closingMs, session.isSent, session.total))));
    }

    @Override
    public List<State> states() {
        return List.of(byStart);
    }

    @Override
    public Map<String, String> settings() {
        return Map.of("gap", gapMs + " ms", "lateness", horizon.latenessMs() + " ms");
    }

    @Override
    public void onEvent(V value, Context<K, Either<Revision<A>, V>> context) {
        long ownMs = ownTimeMs.applyAsLong(value);
        long nowMs = context.timeMs();
        if (!horizon.admits(ownMs, nowMs)) {
            context.emit(new Either.Right<>(value));
            return;
        }
        SortedEntries<Long, Session<A>> sessions = context.map(byStart);
        long startMs = ownMs;
        long endMs = ownMs + gapMs;
        boolean hasTimer = false;
        A total = null;
        for (Map.Entry<Long, Session<A>> entry : joinedBy(ownMs, sessions)) {
            Session<A> session = entry.getValue();
            if (session.isSent) {
                context.emit(revision(entry.getKey(), session, true));
            }
            if (entry.getKey() <= ownMs) {
                startMs = entry.getKey();
                hasTimer = session.closingMs > nowMs;
            } else {
                sessions.remove(entry.getKey());
            }
            endMs = Math.max(endMs, session.endMs);
            total = total == null ? session.total : merge.apply(total, session.total);
        }
        total = total == null ? aggregate.first().apply(value) : aggregate.add().apply(total, value);
        sessions.put(startMs, new Session<>(endMs, nowMs + gapMs, false, total));
        if (!hasTimer) {
            context.setTimer(nowMs + gapMs, startMs);
        }
    }

    /// The sessions with a value less than the gap away, of which there are at most two, the earlier first.
    private List<Map.Entry<Long, Session<A>>> joinedBy(long ownMs, SortedEntries<Long, Session<A>> sessions) {
        List<Map.Entry<Long, Session<A>>> joined = new ArrayList<>();
        for (Map.Entry<Long, Session<A>> entry : sessions.descendingFrom(ownMs + gapMs - 1)) {
            if (entry.getValue().endMs > ownMs) {
                joined.addFirst(entry);
            }
            if (entry.getKey() <= ownMs) {
                break;
            }
        }
        return joined;
    }

    @Override
    public byte[] valueWithout(Leap leap, String state, byte[] entry, byte[] value) {
        return byStart.isEntry(entry)
                ? Leap.changed(
                        byStart.stored().codec(),
                        value,
                        session -> new Session<>(
                                session.endMs, leap.endMs(session.closingMs, gapMs), session.isSent, session.total))
                : value;
    }

    @Override
    public void onTimer(long startMs, Context<K, Either<Revision<A>, V>> context) {
        SortedEntries<Long, Session<A>> sessions = context.map(byStart);
        Session<A> session = sessions.get(startMs);
        long nowMs = context.timeMs();
        if (session == null || (!session.isSent && session.closingMs < nowMs)) {
            return;
        }
        if (session.closingMs > nowMs) {
            context.setTimer(session.closingMs, startMs);
            return;
        }
        if (horizon.passesMs(session.endMs) > nowMs) {
            sessions.put(startMs, new Session<>(session.endMs, session.closingMs, true, session.total));
            context.setTimer(horizon.passesMs(session.endMs), startMs);
        } else {
            sessions.remove(startMs);
        }
        if (!session.isSent) {
            context.emit(revision(startMs, session, false));
        }
    }

    private Either<Revision<A>, V> revision(long startMs, Session<A> session, boolean isWithdrawal) {
        A total = isWithdrawal ? copy.apply(session.total) : session.total;
        return new Either.Left<>(
                new Revision<>(new Windowed<>(startMs, session.endMs, session.closingMs, total), isWithdrawal));
    }
}
