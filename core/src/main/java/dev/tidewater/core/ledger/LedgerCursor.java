package dev.tidewater.core.ledger;

import dev.tidewater.core.log.EndQuery;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Reads the records of a ledger in order. It starts from a summary near the end, if there is one.
///
/// Until it has caught up it may jump over records, so callers act on single records only from then on. A ledger may
/// begin at any offset, but always holds a summary and the records from the offset that it folds to.
public final class LedgerCursor<R> {
    /// How many records the leader usually lets pass between summaries.
    public static final int SUMMARY_INTERVAL = 1024;

    private static final int FIRST_LOOK_BACK = SUMMARY_INTERVAL * 3 / 2;

    /// A record that says what those before an offset add up to.
    public interface Summary {
        long foldsTo();
    }

    /// A record with its place in the ledger.
    public record Read<R>(long offset, long timestampMs, R record) {}

    private final Log log;
    private final Partition partition;
    private final Class<R> type;
    private final Consumer<R> jump;
    /// Where the ledger ended when reading began or went on, or null while it is paused.
    private @Nullable EndQuery endAtStart;

    private @Nullable LogReader reader;
    /// What the last reader had fetched, for the next to look for.
    private @Nullable Landmark seen;
    /// How far before the end to look for a summary, or 0 once the starting point is known.
    private long lookBack = FIRST_LOOK_BACK;
    /// The records before this offset are known to have been trimmed.
    private long start;

    private long position;
    private long summaryOffset;
    private long summarizedTo;
    private boolean passesSummaries;
    private boolean readsRemains;
    private boolean lacksStart;

    /// @param jump replaces the caller's state with that of a [Summary]
    public LedgerCursor(Log log, Partition partition, Class<R> type, Consumer<R> jump) {
        this.log = log;
        this.partition = partition;
        this.type = type;
        this.jump = jump;
    }

    /// Has it read a summary only to jump to it, for a caller that neither appends summaries nor trims.
    public void passSummaries() {
        passesSummaries = true;
    }

    /// Has it read what is left of a ledger that has lost both its start and its summaries, for a caller that heeds
    /// [#lacksStart].
    public void readRemains() {
        readsRemains = true;
    }

    /// Whether the caller's state lacks records that no summary covers. No summary is due meanwhile.
    public boolean lacksStart() {
        return lacksStart;
    }

    /// The records before this offset are known to have been trimmed.
    public long start() {
        return start;
    }

    /// Hears that a record has replaced that state. Other readers need a summary of it at once.
    public void onReplaced() {
        summaryOffset = lacksStart ? Integer.MIN_VALUE : summaryOffset;
        lacksStart = false;
    }

    /// The offset of the first record that has been neither returned nor jumped over.
    public long position() {
        return position;
    }

    /// A batch at or beyond all that it has returned.
    public @Nullable Landmark landmark() {
        return reader == null ? seen : reader.landmark();
    }

    /// Whether it has read all that the ledger held when it was opened, or when its last pause ended.
    public boolean hasCaughtUp() {
        return lookBack == 0 && endAtStart != null && position >= endAtStart.offset();
    }

    /// The records before this offset are covered by a summary that has been read from the ledger.
    public long summarizedTo() {
        return summarizedTo;
    }

    /// Whether enough records have passed for the leader to append a summary.
    public boolean isSummaryDue(int interval) {
        return !lacksStart && position - summaryOffset >= interval;
    }

    /// Returns the offset that a summary made now folds to. The next one is due an interval later.
    public long summarize() {
        summaryOffset = position;
        return position;
    }

    /// The next record, or null if none has arrived.
    ///
    /// @throws TrimmedException if it had caught up and has since fallen behind the ledger's start, or if the
    ///     ledger has lost its last summary
    public @Nullable Read<R> next() {
        try {
            return lookBack == 0 || findStart() ? read() : null;
        } catch (TrimmedException trimmed) {
            if (hasCaughtUp() || trimmed.start() <= start) {
                throw trimmed;
            }
            start = trimmed.start();
            pause();
            return next();
        }
    }

    private @Nullable Read<R> read() {
        LogReader records = open(position);
        LogRecord raw = records.peek();
        for (; raw != null && passesSummaries && LedgerCodec.isSummary(raw); raw = records.peek()) {
            records.advance();
        }
        if (raw == null) {
            position = records.position();
            return null;
        }
        Read<R> read = new Read<>(raw.offset(), raw.timestampMs(), LedgerCodec.decode(raw, type));
        records.advance();
        position = read.offset() + 1;
        if (read.record() instanceof Summary summary) {
            if (lacksStart && summary.foldsTo() >= start) {
                // A broker that had just become the leader has told too early an end.
                throw new TrimmedException(partition + " has a summary after all, from which to read it anew", start);
            }
            summaryOffset = read.offset();
            summarizedTo = Math.max(summarizedTo, summary.foldsTo());
        }
        return read;
    }

    /// Stops fetching until [#next] is called again. It then has to catch up anew, by a summary if it is far behind.
    public void pause() {
        closeReader();
        endAtStart = null;
        lookBack = FIRST_LOOK_BACK;
    }

    private boolean findStart() {
        if (endAtStart == null) {
            endAtStart = new EndQuery(log, partition);
        }
        if (!endAtStart.isAnswered()) {
            return false;
        }
        long end = endAtStart.offset();
        if (position >= Math.max(start, end - lookBack)) {
            lookBack = 0;
            return true;
        }
        LogReader records = open(Math.max(start, end - lookBack));
        for (LogRecord raw; (raw = records.peek()) != null; records.advance()) {
            if (LedgerCodec.isSummary(raw) && jumpTo(LedgerCodec.decode(raw, type))) {
                return true;
            }
        }
        if (records.position() < end || !records.atEnd()) {
            return false;
        }
        if (end - lookBack <= start && readsRemains && position == 0) {
            lacksStart = true;
            beginAt(start);
            return true;
        }
        if (end - lookBack <= start) {
            throw new TrimmedException(
                    partition + " has lost its records before offset " + start + ", and holds no summary of them",
                    start);
        }
        lookBack *= 4;
        closeReader();
        return findStart();
    }

    private boolean jumpTo(R record) {
        if (!(record instanceof Summary summary) || summary.foldsTo() < Math.max(start, position)) {
            return false;
        }
        jump.accept(record);
        lacksStart = false;
        beginAt(summary.foldsTo());
        return true;
    }

    private void beginAt(long offset) {
        position = offset;
        lookBack = 0;
        closeReader();
    }

    private LogReader open(long offset) {
        if (reader == null) {
            reader = log.read(partition, offset, Log.Isolation.REPLICATED, seen);
        }
        return reader;
    }

    private void closeReader() {
        if (reader != null) {
            seen = reader.landmark();
            reader.close();
            reader = null;
        }
    }
}
