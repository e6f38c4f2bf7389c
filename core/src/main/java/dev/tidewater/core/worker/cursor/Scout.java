package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.worker.holding.Holding;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/// Rehearses what lies ahead of a cursor that replays after a takeover, while that waits for a cold cell.
///
/// Its cells are still in the store, a slow round trip away. A [Detour] sees only a fraction of a second of a busy
/// lane, so the replay would gain less than that for each trip, and might never catch up. This changes no result.
final class Scout implements AutoCloseable {
    /// Bounds the cells that are fetched ahead of their use, since they have to stay in memory until then.
    private static final int MOST_AHEAD = 16_384;

    private static final int LEAST_ENTRIES_PER_BIN = 16;
    private static final long PASS_INTERVAL_MS = 500;
    private static final long NEVER = Long.MAX_VALUE;

    private final LongFunction<LogReader> open;
    private final BinRunner runner;
    private final CursorMembers members;
    private final Allowance allowance;
    /// The offsets of the rehearsed events that the cursor has yet to reach.
    private final Deque<Long> ahead = new ArrayDeque<>();

    private @Nullable LogReader reader;
    private int nextBin;
    private long passEndMs = NEVER;

    Scout(LongFunction<LogReader> open, BinRunner runner, CursorMembers members, Allowance allowance) {
        this.open = open;
        this.runner = runner;
        this.members = members;
        this.allowance = allowance;
    }

    /// Starts again from the cursor, if the last pass is over and has had time to bring its cells. Which cells an input
    /// needs can depend on what it finds in others, so one pass does not find them all.
    void repeatIfOver(long nowMs) {
        boolean isOver =
                members.from(nextBin) == null && (reader == null || reader.atEnd() || ahead.size() >= MOST_AHEAD);
        if (isOver && passEndMs == NEVER) {
            passEndMs = nowMs;
        } else if (nowMs - passEndMs >= PASS_INTERVAL_MS) {
            passEndMs = NEVER;
            close();
            ahead.clear();
            nextBin = 0;
        }
    }

    /// Goes on through the bins' agendas.
    void rehearseAgendas(long throughMs) {
        int limit = Math.max(LEAST_ENTRIES_PER_BIN, MOST_AHEAD / members.all().size());
        for (Holding holding; allowance.remains() && (holding = members.from(nextBin)) != null; ) {
            allowance.spend(
                    holding,
                    runner.rehearseDue(CursorMembers.binOf(holding), throughMs, limit)
                            .seen());
            allowance.spendOnGlance();
            nextBin = holding.number + 1;
        }
    }

    /// Goes on through a source's events, ahead of a cursor that stands at `position`.
    void rehearseEvents(long position) {
        while (!ahead.isEmpty() && ahead.getFirst() <= position) {
            ahead.removeFirst();
        }
        if (reader == null || reader.position() < position) {
            close();
            reader = open.apply(position);
        }
        LogReader records = reader;
        for (LogRecord record;
                allowance.remains() && ahead.size() < MOST_AHEAD && (record = records.peek()) != null;
                records.advance()) {
            Holding holding = members.get(runner.binOf(record));
            if (holding != null) {
                Detour.rehearse(runner, holding, record);
                allowance.spend(holding, 1);
                ahead.add(record.offset());
            }
            allowance.spendOnPassing(record);
        }
    }

    /// Stops fetching, until it is asked to go on.
    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
