package dev.tidewater.core.worker.hedge;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.message.CoordinatorMessage.Hedge;
import dev.tidewater.core.worker.cursor.Cursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What a standby has been asked to send to one exchange, and what it has sent there.
final class HedgedChannel {
    /// The leader has stopped asking after so long.
    private static final long SILENCE_MS = 5 * Hedge.REPEAT_MS;

    private static final long FIRST_BYTES = 32 << 10;
    /// A closing's records are worth sending twice only once their owner has been late for about a second.
    private static final long BYTES_PER_LATE_MS = 1 << 10;

    private static final long MOST_BYTES = 8 << 20;

    /// It has sent all of a bin's records of these times that were not acknowledged before.
    private record Sent(long fromMs, long beforeMs) {}

    final int channel;
    final int exchange;

    private final BinRunner runner;
    private final AppendWatch appends;
    private final Map<Integer, Sent> sent = new HashMap<>();

    /// Where the cursors stood at the last call, and at the one before.
    private Map<Cursor, Long> reachedMs = Map.of();

    private Map<Cursor, Long> reachedBeforeMs = Map.of();
    private @Nullable Hedge call;
    private long firstCalledMs;
    private long calledMs;
    private long restsUntilMs;

    HedgedChannel(BinRunner runner, int channel, int exchange, AppendWatch appends) {
        this.appends = appends;
        this.runner = runner;
        this.channel = channel;
        this.exchange = exchange;
    }

    void heed(Hedge latest, List<Cursor> cursors, long nowMs) {
        if (call(nowMs) == null) {
            firstCalledMs = nowMs;
            restsUntilMs = nowMs;
        }
        call = latest;
        calledMs = nowMs;
        appends.look(nowMs);
        reachedBeforeMs = reachedMs;
        reachedMs = new HashMap<>();
        cursors.forEach(cursor -> reachedMs.put(cursor, frontierMs(cursor)));
    }

    /// Whether it can go on while windows close.
    boolean passesWindows() {
        return runner.isOfEventsAlone(channel);
    }

    /// A cursor's bins have produced all of its records before this time.
    long frontierMs(Cursor cursor) {
        return passesWindows() && !cursor.keepsEvents() ? cursor.frontierMs(channel) : cursor.frontierMs();
    }

    /// The last one, unless that is stale.
    @Nullable
    Hedge call(long nowMs) {
        if (call != null && nowMs - calledMs > SILENCE_MS) {
            call = null;
            reachedMs = Map.of();
            reachedBeforeMs = Map.of();
            sent.clear();
            appends.forget();
        }
        return call;
    }

    /// Whether the last call names some of a cursor's bins.
    boolean concerns(Cursor cursor) {
        return call != null && !call.bins().intersect(cursor.following()).isEmpty();
    }

    /// Whether a cursor was ahead of the owners a call ago already. If the lane itself is late, it is not.
    boolean gainsBy(Cursor cursor, Hedge asked, long nowMs) {
        return nowMs >= restsUntilMs
                && appends.isPrompt(nowMs)
                && reachedBeforeMs.getOrDefault(cursor, 0L) > asked.reachedMs()
                && frontierMs(cursor) > asked.fromMs();
    }

    /// The time of the first records that a bin has to send, if the leader has all those before `fromMs`.
    long unsentMs(int bin, long fromMs) {
        Sent before = sent.get(bin);
        return before == null || before.fromMs() > fromMs ? fromMs : Math.max(fromMs, before.beforeMs());
    }

    void onSent(BinSet bins, long fromMs, long beforeMs) {
        Sent span = new Sent(fromMs, beforeMs);
        bins.stream().forEach(bin -> sent.put(bin, span));
    }

    /// How much it may send at once.
    long allowedBytes(long nowMs) {
        return Math.min(FIRST_BYTES + (nowMs - firstCalledMs) * BYTES_PER_LATE_MS, MOST_BYTES);
    }

    /// Has it wait until half as much again is allowed.
    void onTooMuch(long nowMs) {
        restsUntilMs = nowMs + (nowMs - firstCalledMs) / 2;
    }
}
