package dev.tidewater.core.log;

import java.util.function.Consumer;

/// One reading of the records that a partition still has among some offsets.
public final class Stretch implements AutoCloseable {
    private final Log log;
    private final Partition partition;
    private final Log.Isolation isolation;
    private final long to;
    private long from;
    private LogReader reader;
    private boolean isDone;

    public Stretch(Log log, Partition partition, Offsets offsets) {
        this(log, partition, offsets, Log.Isolation.REPLICATED);
    }

    public Stretch(Log log, Partition partition, Offsets offsets, Log.Isolation isolation) {
        this.isolation = isolation;
        this.log = log;
        this.partition = partition;
        this.from = offsets.from();
        this.to = offsets.to();
        this.reader = log.read(partition, offsets.from(), isolation);
    }

    /// Shows up to so many more records, and returns whether it got anywhere.
    ///
    /// @throws LogGapException if the partition has gone back
    public boolean read(int limit, Consumer<LogRecord> visitor) {
        try {
            for (int count = 0; count < limit && !isDone; count++) {
                LogRecord next = reader.peek();
                if ((next == null ? reader.position() : next.offset()) >= to) {
                    close();
                } else if (next == null) {
                    return count > 0;
                } else {
                    visitor.accept(next);
                    reader.advance();
                }
            }
        } catch (TrimmedException e) {
            reader.close();
            from = e.start();
            reader = log.read(partition, from, isolation);
        }
        return true;
    }

    /// Its first offset, or a later one up to which it has found the partition trimmed.
    public long from() {
        return from;
    }

    /// See [LogReader#compactedTo].
    public long compactedTo() {
        return reader.compactedTo();
    }

    public boolean isDone() {
        return isDone;
    }

    @Override
    public void close() {
        if (!isDone) {
            isDone = true;
            reader.close();
        }
    }
}
