package dev.tidewater.core.ledger;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import org.jspecify.annotations.Nullable;

/// Keeps a [LaneLedger] up to date. It starts from a summary near the end, if there is one.
public final class LedgerReader {
    /// A record that has just been applied.
    public record Entry(long offset, long timestampMs, LedgerRecord record, LaneLedger.Verdict verdict) {}

    private final LaneLedger ledger;
    private final LedgerCursor<LedgerRecord> cursor;

    public LedgerReader(Log log, Layout layout, LaneId lane) {
        this.ledger = new LaneLedger(layout, lane);
        this.cursor = new LedgerCursor<>(log, layout.ledger(lane), LedgerRecord.class, new LedgerCursor.Summaries<>() {
            @Override
            public boolean isSummary(LedgerRecord record) {
                return record instanceof LedgerRecord.Summary;
            }

            @Override
            public long load(LedgerRecord record) {
                LedgerRecord.Summary summary = (LedgerRecord.Summary) record;
                ledger.load(summary.snapshot());
                return summary.foldsTo();
            }
        });
    }

    public LaneLedger ledger() {
        return ledger;
    }

    /// The offset of the first record that has not been applied.
    public long position() {
        return cursor.position();
    }

    /// Whether it has read all that the ledger held when it was opened.
    public boolean hasCaughtUp() {
        return cursor.hasCaughtUp();
    }

    /// Whether enough records have passed for the leader to append a [#summary].
    public boolean isSummaryDue() {
        return cursor.isSummaryDue();
    }

    /// Sums up what has been read. The next one is due an interval later.
    public LedgerRecord summary() {
        return new LedgerRecord.Summary(cursor.summarize(), ledger.snapshot());
    }

    /// Applies the next record and returns it, or returns null if none has arrived.
    public @Nullable Entry next() {
        LedgerCursor.Read<LedgerRecord> read = cursor.next();
        return read == null
                ? null
                : new Entry(read.offset(), read.timestampMs(), read.record(), ledger.apply(read.record()));
    }

    /// Stops fetching until [#next] is called again.
    public void pause() {
        cursor.pause();
    }
}
