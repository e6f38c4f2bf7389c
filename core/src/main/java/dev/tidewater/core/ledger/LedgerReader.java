package dev.tidewater.core.ledger;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import org.jspecify.annotations.Nullable;

/// Keeps a [LaneLedger] up to date, by way of a [LedgerCursor].
public final class LedgerReader {
    /// A record that has just been applied.
    public record Entry(long offset, long timestampMs, LedgerRecord record, LaneLedger.Verdict verdict) {}

    private final LaneLedger ledger;
    private final int wiring;
    private final LedgerCursor<LedgerRecord> cursor;

    public LedgerReader(Log log, Layout layout, LaneId lane) {
        this.ledger = new LaneLedger(layout, lane);
        this.wiring = layout.revision();
        this.cursor = new LedgerCursor<>(
                log,
                layout.ledger(lane),
                LedgerRecord.class,
                summary -> ledger.load(((LedgerRecord.Summary) summary).snapshot()));
    }

    public LaneLedger ledger() {
        return ledger;
    }

    /// See [LedgerCursor#passSummaries].
    public void passSummaries() {
        cursor.passSummaries();
    }

    /// See [LedgerCursor#readRemains].
    public LedgerReader readingRemains() {
        cursor.readRemains();
        return this;
    }

    /// Whether [#ledger] lacks records that no summary covers, until a loss has been accepted.
    public boolean lacksStart() {
        return cursor.lacksStart();
    }

    /// The offset of the first record that has not been applied.
    public long position() {
        return cursor.position();
    }

    /// A batch at or beyond all that has been applied.
    public @Nullable Landmark landmark() {
        return cursor.landmark();
    }

    /// Whether it has read all that the ledger held when it was opened, or when its last pause ended.
    public boolean hasCaughtUp() {
        return cursor.hasCaughtUp();
    }

    /// The records before this offset are covered by a summary that has been read from the ledger.
    public long summarizedTo() {
        return cursor.summarizedTo();
    }

    /// Whether enough records have passed for the leader to append a [#summary].
    public boolean isSummaryDue(int interval) {
        return cursor.isSummaryDue(interval);
    }

    /// The record by which a leader begins a term in the lane.
    public LedgerRecord claim(long term) {
        return new LedgerRecord.Term(term, wiring);
    }

    /// Sums up what has been read. The next one is due an interval later.
    public LedgerRecord summary() {
        return new LedgerRecord.Summary(cursor.summarize(), ledger.snapshot());
    }

    /// Applies the next record and returns it, or returns null if none has arrived.
    public @Nullable Entry next() {
        LedgerCursor.Read<LedgerRecord> read = cursor.next();
        if (read == null) {
            return null;
        }
        LaneLedger.Verdict verdict = ledger.apply(read.record());
        if (verdict.valid() && read.record() instanceof LedgerRecord.Resumed) {
            cursor.onReplaced();
        }
        return new Entry(read.offset(), read.timestampMs(), read.record(), verdict);
    }

    /// Stops fetching until [#next] is called again. It may then jump over records until it has caught up.
    public void pause() {
        cursor.pause();
    }
}
