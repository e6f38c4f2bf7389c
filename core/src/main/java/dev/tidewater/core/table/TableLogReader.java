package dev.tidewater.core.table;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.EndQuery;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.model.SetBack;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/// Reads the table log from a whole update that is no later than some time, or else from the oldest one that is left.
/// It looks for that in ever longer stretches before the log's end.
final class TableLogReader implements AutoCloseable {
    private static final int FIRST_STRETCH = 16;
    private static final int GROWTH = 4;

    /// How much one call reads, as [TableFold#RECORD_COST] counts it.
    private static final int SLICE_COST = 256 << 10;

    private final Log log;
    private final Partition partition;
    private final List<SetBack> setBacks;
    private final long wantedMs;
    private final EndQuery end;
    private TableFold fold;
    private @Nullable LogReader reader;
    private long lowest;
    private long from;
    private boolean hasFound;

    TableLogReader(Log log, Partition partition, List<SetBack> setBacks, long wantedMs) {
        this.log = log;
        this.partition = partition;
        this.setBacks = setBacks;
        this.wantedMs = wantedMs;
        this.end = new EndQuery(log, partition);
        this.fold = new TableFold(setBacks);
    }

    /// Reads a bounded amount, and returns whether it got anywhere.
    ///
    /// @param listener hears of each update, and says whether to go on
    /// @throws dev.tidewater.core.log.LogGapException if the log no longer holds what comes next
    boolean advance(BiPredicate<TableFold, TableUpdate> listener) {
        if (reader == null) {
            if (!end.isAnswered()) {
                return false;
            }
            beginAt(end.offset() - FIRST_STRETCH);
            return true;
        }
        try {
            return read(reader, listener);
        } catch (TrimmedException e) {
            if (hasFound) {
                throw e;
            }
            lowest = e.start();
            beginAt(lowest);
            return true;
        }
    }

    private boolean read(LogReader records, BiPredicate<TableFold, TableUpdate> listener) {
        int cost = 0;
        for (LogRecord record; cost < SLICE_COST && (record = records.peek()) != null; ) {
            cost += TableFold.RECORD_COST + record.value().length();
            TableUpdate update = fold.take(record.offset(), record.value());
            records.advance();
            hasFound |= update != null && (fold.fromMs() <= wantedMs || from == lowest);
            if (update != null && !(hasFound && listener.test(fold, update))) {
                break;
            }
        }
        if (!hasFound && from > lowest && (fold.wholeOffset() >= 0 || records.position() >= end.offset())) {
            beginAt(end.offset() - GROWTH * (end.offset() - from));
            return true;
        }
        return cost > 0;
    }

    private void beginAt(long offset) {
        close();
        from = Math.max(lowest, offset);
        fold = new TableFold(setBacks);
        reader = log.read(partition, from, Log.Isolation.REPLICATED);
    }

    TableFold fold() {
        return fold;
    }

    /// Whether the search is over, and it has read all that the log is known to hold.
    boolean atEnd() {
        return reader != null && (hasFound || from == lowest) && reader.atEnd();
    }

    long position() {
        return requireNonNull(reader).position();
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
        }
    }
}
