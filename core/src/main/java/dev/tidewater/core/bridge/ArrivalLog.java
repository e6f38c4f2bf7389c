package dev.tidewater.core.bridge;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.progress.ArrivalPlace;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.RollbackHeader;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.core.wire.SourceTime;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/// Reads the [Arrivals] that a bridge's ferries have put in its first home lane.
///
/// With arrival time, a ferry copies a record only once an entry there has dated it. Any ferry may add entries, and all
/// follow them in the lane's order. So a record has one time, whichever ferry copies it and however often, and no
/// partition's times go back. Only that order rests on this log: a ferry that misses an entry takes a later one.
public final class ArrivalLog implements AutoCloseable {
    private static final long FOLLOW_MS = 10_000;

    private final Log log;
    private final Partition partition;
    private final Signer signer;
    private final LaneId lane;
    private final int rollback;

    /// [Long#MAX_VALUE] stands for the lane's end.
    private long offset;

    private long lastMs;
    private @Nullable Arrivals next;
    private @Nullable LogReader records;
    private @Nullable CompletableFuture<Long> end;
    private long followedMs = Long.MIN_VALUE / 2;
    private boolean isBusy;

    ArrivalLog(Log log, Partition partition, Signer signer, LaneId lane, int rollback, Progress start) {
        this.log = log;
        this.partition = partition;
        this.signer = signer;
        this.lane = lane;
        this.rollback = rollback;
        ArrivalPlace place = start.arrivals();
        this.offset = place != null ? place.offset() : start.offsets().isEmpty() ? 0 : Long.MAX_VALUE;
        this.lastMs = place == null ? 0 : place.timeMs();
    }

    /// For a ferry that goes by timestamps. It keeps its place some seconds before the lane's end, so that after a
    /// change to arrival time it has little to read, and misses no entry of a ferry that has changed over sooner.
    void standBy(long nowMs) {
        close();
        if (nowMs - followedMs >= FOLLOW_MS && (end == null || end.isDone())) {
            offset = end != null && end.state() == Future.State.SUCCESS ? end.resultNow() : offset;
            followedMs = nowMs;
            end = log.endOffset(partition);
        }
    }

    /// The next entry, or null if there is none among the next `limit` records. It stays until [#advance].
    @Nullable
    Arrivals peek(int limit, long presentMs) {
        if (lastMs > presentMs + SourceTime.SKEW_MS) {
            lastMs = 0; // A clock is or was wrong.
        }
        isBusy = false;
        LogReader reader = next == null ? reader() : null;
        try {
            next = reader == null ? next : find(reader, limit);
        } catch (TrimmedException e) {
            close();
            offset = e.start();
        } catch (LogGapException _) {
            close(); // The lane reports its own loss.
            offset = Long.MAX_VALUE;
        }
        return next;
    }

    /// A lane that has gone back may end before the place.
    private @Nullable LogReader reader() {
        if (records == null) {
            if (end == null || end.isCompletedExceptionally()) {
                end = log.endOffset(partition);
            }
            if (end.state() == Future.State.SUCCESS) {
                offset = Math.min(offset, end.resultNow());
                records = log.read(partition, offset, Log.Isolation.REPLICATED);
                end = null;
            }
        }
        return records;
    }

    /// Of the entries that several ferries make in one millisecond, the first counts.
    private @Nullable Arrivals find(LogReader reader, int limit) {
        for (int left = limit; left > 0; left--, reader.advance()) {
            LogRecord record = reader.peek();
            offset = record == null ? reader.position() : record.offset();
            if (record == null) {
                return null;
            }
            Arrivals entry = isEntry(record) ? Arrivals.of(record) : null;
            if (entry != null && entry.timeMs() > lastMs) {
                reader.advance();
                return entry;
            }
        }
        isBusy = true;
        return null;
    }

    private boolean isEntry(LogRecord record) {
        return Arrivals.areIn(record)
                && RollbackHeader.of(record) == rollback
                && Control.read(record.value(), signer, lane).isFrontier();
    }

    /// Notes that the entry which [#peek] gave has been carried out.
    void advance(Arrivals done) {
        offset++;
        lastMs = done.timeMs();
        next = null;
    }

    /// The time of the last entry that has been carried out.
    long lastMs() {
        return lastMs;
    }

    /// Whether an entry is partly carried out.
    boolean isWithinEntry() {
        return next != null;
    }

    /// Whether [#peek] has stopped at its limit.
    boolean isBusy() {
        return isBusy;
    }

    /// Whether it has got as far as reading, so that it will see an entry that is added now.
    boolean isOpen() {
        return records != null;
    }

    @Nullable
    ArrivalPlace place() {
        return offset == Long.MAX_VALUE ? null : new ArrivalPlace(offset, lastMs);
    }

    @Override
    public void close() {
        if (records != null) {
            records.close();
        }
        records = null;
        next = null;
    }
}
