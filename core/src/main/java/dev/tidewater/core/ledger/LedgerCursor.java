package dev.tidewater.core.ledger;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Reads the records of a ledger in order. It starts from a summary near the end, if there is one.
public final class LedgerCursor<R> {
    /// How many records the leader lets pass between summaries.
    private static final int SUMMARY_INTERVAL = 1024;

    /// What the cursor has to know about a ledger's summaries.
    public interface Summaries<R> {
        boolean isSummary(R record);

        /// Jumps to a summary's state, and returns the offset that it folds to.
        long load(R summary);
    }

    /// A record with its place in the ledger.
    public record Read<R>(long offset, long timestampMs, R record) {}

    private final Log log;
    private final Partition partition;
    private final Class<R> type;
    private final Summaries<R> summaries;
    private final CompletableFuture<Long> endAtStart;
    private @Nullable LogReader reader;
    /// How far before the end to look for a summary, or 0 once the starting point is known.
    private long lookBack = SUMMARY_INTERVAL * 3 / 2;

    private long position;
    private long summaryOffset;

    public LedgerCursor(Log log, Partition partition, Class<R> type, Summaries<R> summaries) {
        this.log = log;
        this.partition = partition;
        this.type = type;
        this.summaries = summaries;
        this.endAtStart = log.endOffset(partition);
    }

    /// The offset of the first record that has not been returned.
    public long position() {
        return position;
    }

    /// Whether it has read all that the ledger held when it was opened.
    public boolean hasCaughtUp() {
        return lookBack == 0 && position >= endAtStart.join();
    }

    /// Whether enough records have passed for the leader to append a summary.
    public boolean isSummaryDue() {
        return position - summaryOffset >= SUMMARY_INTERVAL;
    }

    /// Returns the offset that a summary made now folds to. The next one is due an interval later.
    public long summarize() {
        summaryOffset = position;
        return position;
    }

    /// The next record, or null if none has arrived.
    public @Nullable Read<R> next() {
        if (lookBack > 0 && !findStart()) {
            return null;
        }
        LogReader records = open(position);
        LogRecord raw = records.peek();
        if (raw == null) {
            position = records.position();
            return null;
        }
        Read<R> read = new Read<>(raw.offset(), raw.timestampMs(), LedgerCodec.decode(raw, type));
        records.advance();
        position = read.offset() + 1;
        if (summaries.isSummary(read.record())) {
            summaryOffset = read.offset();
        }
        return read;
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
            R record = LedgerCodec.mayBeSummary(raw) ? LedgerCodec.decode(raw, type) : null;
            if (record != null && summaries.isSummary(record)) {
                position = summaries.load(record);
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
