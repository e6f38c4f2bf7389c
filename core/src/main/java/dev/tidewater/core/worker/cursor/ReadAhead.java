package dev.tidewater.core.worker.cursor;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.worker.schedule.Quantum;
import org.jspecify.annotations.Nullable;

/// Reads ahead of a cursor that stands still, as far as need be and within its quantum. It never goes back, so a
/// run of records that wait for the same later one costs one pass.
final class ReadAhead implements AutoCloseable {
    private final Log log;
    private final Partition partition;
    private final Log.Isolation isolation;
    private final Quantum quantum;
    private @Nullable LogReader reader;

    ReadAhead(Log log, Partition partition, Log.Isolation isolation, Quantum quantum) {
        this.log = log;
        this.partition = partition;
        this.isolation = isolation;
        this.quantum = quantum;
    }

    /// The first record after an offset that it has not passed, or null if it has to wait for that.
    @Nullable
    LogRecord peekAfter(long offset) {
        closeIfAtOrBefore(offset);
        if (reader == null) {
            reader = log.read(partition, offset + 1, isolation);
        }
        return quantum.remains() ? reader.peek() : null;
    }

    void advance() {
        quantum.spendOnGlance();
        requireNonNull(reader).advance();
    }

    boolean isOpen() {
        return reader != null;
    }

    long position() {
        return requireNonNull(reader).position();
    }

    boolean isAtEnd() {
        return requireNonNull(reader).atEnd();
    }

    void closeIfAtOrBefore(long offset) {
        if (reader != null && reader.position() <= offset) {
            close();
        }
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
