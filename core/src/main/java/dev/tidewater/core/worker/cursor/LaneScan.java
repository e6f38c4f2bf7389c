package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogReader.Reach;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Shows each of the records ahead of a cursor once. They come from what the cursor's reader has fetched, and from a
/// second reader only if the cursor stands still and the first can hold no more.
final class LaneScan implements AutoCloseable {
    private final Log log;
    private final Partition partition;
    /// Returns false for a record that it is to be shown again.
    private final Predicate<LogRecord> visitor;

    private final Predicate<LogRecord> taker = this::take;

    private @Nullable LogReader far;
    /// The last batch that a second reader has fetched.
    private @Nullable Landmark farLandmark;

    private long position;
    private int recordsLeft;
    /// Whether it has shown all that the first reader had with that landmark, and that was the whole lane.
    private boolean hadAll;

    private @Nullable Landmark nearLandmark;

    LaneScan(Log log, Partition partition, Predicate<LogRecord> visitor) {
        this.log = log;
        this.partition = partition;
        this.visitor = visitor;
    }

    void beginAt(long offset) {
        close();
        position = offset;
        hadAll = false;
    }

    /// The first offset that the visitor has not taken.
    long position() {
        return position;
    }

    boolean isAtEnd(LogReader near) {
        return far != null ? far.atEnd() : hadAll && Objects.equals(near.landmark(), nearLandmark);
    }

    /// The later of a reader's landmark and that of all that has been shown.
    @Nullable
    Landmark extend(@Nullable Landmark near) {
        return near == null || (farLandmark != null && farLandmark.offset() > near.offset()) ? farLandmark : near;
    }

    /// Shows up to so many records, and returns whether it got anywhere. Call [LogReader#peek] afterwards.
    boolean advance(LogReader near, int records, boolean isAwaited) {
        long from = position;
        recordsLeft = records;
        Reach reach = near.previewFrom(position, taker);
        hadAll = reach == Reach.END;
        nearLandmark = near.landmark();
        if (hadAll || reach == Reach.REFUSED || position > from) {
            close();
        }
        if (far == null && reach == Reach.FULL && isAwaited) {
            far = log.read(partition, position, Log.Isolation.COMMITTED, extend(nearLandmark));
            far.setBacklog(true);
        }
        if (far != null) {
            read(far);
        }
        return position > from;
    }

    private void read(LogReader records) {
        for (LogRecord record; (record = records.peek()) != null && take(record); ) {
            records.advance();
        }
        farLandmark = extend(records.landmark());
    }

    private boolean take(LogRecord record) {
        long offset = record.offset();
        if (recordsLeft <= 0 || !visitor.test(record)) {
            return false;
        }
        recordsLeft--;
        position = offset + 1;
        return true;
    }

    /// Takes in what another scan of the lane has relied on.
    void absorb(LaneScan other) {
        farLandmark = extend(other.farLandmark);
    }

    @Override
    public void close() {
        if (far != null) {
            far.close();
            far = null;
        }
    }
}
