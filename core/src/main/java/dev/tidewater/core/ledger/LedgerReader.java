package dev.tidewater.core.ledger;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Keeps a [LaneLedger] up to date. It starts from a summary near the end, if there is one.
public final class LedgerReader {
    /// How many records the leader lets pass between summaries.
    public static final int SUMMARY_INTERVAL = 1024;

    /// A record that has just been applied.
    public record Entry(long offset, long timestampMs, LedgerRecord record, LaneLedger.Verdict verdict) {}

    private final Log log;
    private final Partition partition;
    private final LaneLedger ledger;
    private final CompletableFuture<Long> endAtStart;
    private @Nullable LogReader reader;
    /// How far before the end to look for a summary, or 0 once the starting point is known.
    private long lookBack = SUMMARY_INTERVAL * 3 / 2;

    private long position;
    private long summaryOffset;

    public LedgerReader(Log log, Layout layout, LaneId lane) {
        this.log = log;
        this.partition = layout.ledger(lane);
        this.ledger = new LaneLedger(layout, lane);
        this.endAtStart = log.endOffset(partition);
    }

    public LaneLedger ledger() {
        return ledger;
    }

    /// The offset of the first record that has not been applied.
    public long position() {
        return position;
    }

    /// Whether it has read all that the ledger held when it was opened.
    public boolean hasCaughtUp() {
        return lookBack == 0 && position >= endAtStart.join();
    }

    /// Whether enough records have passed for the leader to append a [#summary].
    public boolean isSummaryDue() {
        return position - summaryOffset >= SUMMARY_INTERVAL;
    }

    /// Sums up what has been read. The next one is due an interval later.
    public LedgerRecord summary() {
        summaryOffset = position;
        return new LedgerRecord.Summary(position, ledger.snapshot());
    }

    /// Applies the next record and returns it, or returns null if none has arrived.
    public @Nullable Entry next() {
        if (lookBack > 0 && !findStart()) {
            return null;
        }
        LogReader records = open(position);
        LogRecord raw = records.peek();
        if (raw == null) {
            position = records.position();
            return null;
        }
        LedgerRecord record = LedgerCodec.decode(raw, LedgerRecord.class);
        Entry entry = new Entry(raw.offset(), raw.timestampMs(), record, ledger.apply(record));
        records.advance();
        position = entry.offset() + 1;
        if (record instanceof LedgerRecord.Summary) {
            summaryOffset = entry.offset();
        }
        return entry;
    }

    /// Stops fetching until [#next] is called again.
    public void pause() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    private boolean findStart() {
        if (!endAtStart.isDone()) {
            return false;
        }
        long end = endAtStart.join();
        if (end <= lookBack) {
            lookBack = 0;
            return true;
        }
        LogReader records = open(end - lookBack);
        for (LogRecord raw; (raw = records.peek()) != null; records.advance()) {
            if (LedgerCodec.decode(raw, LedgerRecord.class) instanceof LedgerRecord.Summary summary) {
                ledger.load(summary.snapshot());
                position = summary.foldsTo();
                lookBack = 0;
                pause();
                return true;
            }
        }
        if (records.position() >= end) {
            lookBack *= 4;
            pause();
            return findStart();
        }
        return false;
    }

    private LogReader open(long offset) {
        if (reader == null) {
            reader = log.read(partition, offset, Log.Isolation.REPLICATED);
        }
        return reader;
    }
}
