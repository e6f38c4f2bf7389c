package dev.tidewater.core.worker.cursor;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.worker.holding.Holding;
import java.util.HashSet;
import java.util.Set;

/// Goes on past a source's record that has met a cold cell, while its [Cursor] stands still. Bins that need not wait
/// apply their records now. The others rehearse theirs, so that their cold reads overlap with the first.
///
/// Each bin still applies its own records and timers in order, so no result depends on where detours are taken.
final class Detour {
    /// Applies a record to its bin. Returns false if a cell is cold.
    interface Applier {
        boolean apply(Holding holding, LogRecord record, long timeMs);
    }

    /// Each look at newer records has to pass over those before them.
    private static final int MOST_AHEAD = 8 * Lookahead.MAX_RECORDS;

    private final BinRunner runner;
    private final Upgrades upgrades;
    private final Lookahead lookahead;
    private final CursorMembers members;
    private final Applier applier;
    /// The offsets of the records that have been rehearsed since the detour began, and may need more cells.
    private final Set<Long> unfinished = new HashSet<>();

    private long seenThrough = -1;
    private long rehearsedThrough = -1;
    private long appliedThrough = -1;
    /// The lane's time where the detour stands, or [Long#MAX_VALUE] once it may apply no more.
    private long timeMs;

    Detour(BinRunner runner, Upgrades upgrades, Lookahead lookahead, CursorMembers members, Applier applier) {
        this.runner = runner;
        this.upgrades = upgrades;
        this.lookahead = lookahead;
        this.members = members;
        this.applier = applier;
    }

    /// Whether a bin has applied a record already, which its cursor then has to pass over.
    static boolean hasApplied(Holding holding, LogRecord record) {
        return record.offset() <= requireNonNull(holding.copy()).aheadThrough;
    }

    /// Has a bin try a later record at its own time, unless it has applied it. Returns false if another rehearsal
    /// could find more.
    static boolean rehearse(BinRunner runner, Holding holding, LogRecord record) {
        Holding.Copy copy = requireNonNull(holding.copy());
        return hasApplied(holding, record) || runner.rehearse(copy.bin, record, copy.timeMs());
    }

    private void rehearse(Holding holding, LogRecord record) {
        if (!rehearse(runner, holding, record)) {
            unfinished.add(record.offset());
        }
    }

    /// The offset of the last record that any of the bins has applied on a detour, or -1.
    long appliedThrough() {
        return appliedThrough;
    }

    void absorb(Detour other) {
        appliedThrough = Math.max(appliedThrough, other.appliedThrough);
    }

    /// Starts at the reader's next record, which is `cold`'s and at `position`, unless the last detour covered that.
    /// Then, if the record has met a cell which that missed, the others that were cold look for their next.
    void take(LogReader records, Holding cold, long position, long laneMs) {
        boolean wasSurprised = runner.takeSurprise();
        if (position > seenThrough) {
            unfinished.clear();
            requireNonNull(cold.copy()).blockedAt = position;
            timeMs = laneMs;
            lookahead.scan(records, Lookahead.MAX_RECORDS);
            records.preview(Lookahead.MAX_RECORDS, record -> pass(record, position));
            runner.takeSurprise(); // Those that it has applied do not count.
        } else if (wasSurprised && !unfinished.isEmpty()) {
            int ahead = (int) Math.min(Math.max(seenThrough, rehearsedThrough) + 1 - position, MOST_AHEAD);
            records.preview(ahead, this::rehearseAgain);
        }
    }

    private void rehearseAgain(LogRecord record) {
        Holding holding = unfinished.remove(record.offset()) ? members.get(runner.binOf(record)) : null;
        if (holding != null) {
            rehearse(holding, record);
        }
    }

    /// Rehearses `cold`'s records that have come since the last detour, or lie beyond it. Their cells are then read
    /// during the present wait. Otherwise a slow disk's trips would follow each other, and add up.
    void rehearseNewer(LogReader records, Holding cold) {
        long after = Math.max(seenThrough, rehearsedThrough);
        long ahead = after + 1 - records.position();
        if (ahead < MOST_AHEAD) {
            records.preview((int) ahead + Lookahead.MAX_RECORDS / 4, record -> {
                if (record.offset() > after) {
                    rehearsedThrough = record.offset();
                    if (runner.binOf(record) == cold.number) {
                        rehearse(cold, record);
                    }
                }
            });
        }
    }

    /// The lane's time at a record ahead of the cursor, or [Long#MAX_VALUE] if nothing may be run from there on.
    static long timeAt(LogRecord record, long beforeMs, Upgrades upgrades) {
        long atMs = Math.max(beforeMs, record.timestampMs());
        // A record without a key may be a handoff or an upgrade, which must find that no later record has been applied.
        boolean isBarred = record.key().isNull() || (atMs != Long.MAX_VALUE && !upgrades.isLoadedThrough(atMs));
        return isBarred ? Long.MAX_VALUE : atMs;
    }

    private void pass(LogRecord record, long position) {
        seenThrough = record.offset();
        timeMs = timeAt(record, timeMs, upgrades);
        Holding holding = members.get(runner.binOf(record));
        if (holding == null || hasApplied(holding, record)) {
            return;
        }
        lookahead.reach(record.offset());
        Holding.Copy copy = requireNonNull(holding.copy());
        if (copy.blockedAt != position && copy.bin.nextDueMs() > timeMs && applier.apply(holding, record, timeMs)) {
            copy.aheadThrough = record.offset();
            copy.aheadMs = timeMs;
            appliedThrough = Math.max(appliedThrough, record.offset());
        } else {
            copy.blockedAt = position;
            rehearse(holding, record);
        }
    }
}
