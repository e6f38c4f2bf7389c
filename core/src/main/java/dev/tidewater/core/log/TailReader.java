package dev.tidewater.core.log;

import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Reads the end of a lane, in ever longer stretches backwards, until its visitor has seen enough.
///
/// It keeps no record, so its length costs only time.
public final class TailReader implements AutoCloseable {
    private static final int FIRST_STRETCH = 1024;
    private static final int GROWTH = 4;
    /// It may read this many more than it has to.
    private static final int LONGEST_STRETCH = 1 << 16;

    private final Log log;
    private final Partition partition;
    private final Predicate<LogRecord> visitor;
    private final CompletableFuture<Long> end;
    private @Nullable LogReader reader;
    /// The lowest offset that is worth reading.
    private long lowest;

    private boolean hasBegun;

    private long from;
    private long to;
    private boolean isDone;

    /// @param visitor says whether no earlier stretch than this record's is needed
    public TailReader(Log log, Partition partition, long lowest, Predicate<LogRecord> visitor) {
        this.lowest = lowest;
        this.log = log;
        this.partition = partition;
        this.visitor = visitor;
        this.end = log.provenEnd(partition);
    }

    /// Reads up to `limit` records, and returns whether it got anywhere. A lane that cannot be read has nothing to
    /// tell, and its own readers report why.
    public boolean advance(int limit) {
        if (isDone || !end.isDone()) {
            return false;
        }
        if (!hasBegun) {
            hasBegun = true;
            beginStretch(end.isCompletedExceptionally() ? 0 : end.resultNow(), FIRST_STRETCH);
            return true;
        }
        try {
            return read(limit);
        } catch (TrimmedException e) {
            lowest = Math.max(lowest, e.start());
            beginStretch(to, to - from);
        } catch (LogGapException _) {
            beginStretch(lowest, 0);
        }
        return true;
    }

    private boolean read(int limit) {
        reader = reader == null ? log.read(partition, from, Log.Isolation.REPLICATED) : reader;
        int count = 0;
        for (LogRecord record; count < limit && reader.position() < to && (record = reader.peek()) != null; count++) {
            if (visitor.test(record)) {
                lowest = from;
            }
            reader.advance();
        }
        if (reader.position() < to) {
            return count > 0;
        }
        beginStretch(from, Math.min(GROWTH * (to - from), LONGEST_STRETCH));
        return true;
    }

    private void beginStretch(long before, long records) {
        close();
        to = before;
        from = Math.max(lowest, before - records);
        isDone = from >= to;
    }

    public boolean isDone() {
        return isDone;
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
