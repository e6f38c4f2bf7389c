package dev.tidewater.core.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.bridge.OutsideReader;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.RewoundException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/// One partition of a table's topic: its next record, and what is known of the timestamps that are still to come.
final class PartitionFeed implements AutoCloseable {
    /// A change that takes no longer than this to reach Kafka takes effect at the time that its timestamp gives.
    static final long LATENESS_MS = 1_000;

    private static final long UNKNOWN_MS = Long.MIN_VALUE / 2;
    private static final int LOOK_AHEAD_RECORDS = 64;

    /// The records before some end were there by `firstMs`, and no others were at `lastMs`.
    private record Seen(long firstMs, long lastMs) {}

    /// No record from an offset on has an earlier timestamp than this one, unless it is late.
    record Horizon(long end, long stampMs) {}

    final Partition partition;
    private final Log log;
    private final LogReader records;
    private final NavigableMap<Long, Seen> ends = new TreeMap<>();
    private @Nullable CompletableFuture<Long> probe;
    private long probedMs;
    private long firstEnd = Long.MAX_VALUE;
    private boolean hasFetched;
    private boolean isRewound;
    private boolean isAtLeap;
    private long datedOffset = -1;
    private long datedMs;
    private @Nullable String refusal;

    PartitionFeed(Log log, Partition partition, TableProgress.Place place, OutsideReader.Guide guide) {
        this.log = log;
        this.partition = partition;
        this.records = new OutsideReader(log, partition, place.offset(), place.landmark(), guide);
    }

    /// Asks where the partition ends, unless it waits for an answer.
    void probe(long presentMs) {
        if (probe == null) {
            probe = log.provenEnd(partition);
            probedMs = presentMs;
        }
    }

    /// Takes in that answer, if it has come.
    void review(long presentMs) {
        if (probe == null || !probe.isDone()) {
            return;
        }
        refusal = probe.isCompletedExceptionally()
                ? String.valueOf(probe.exceptionNow().getMessage())
                : null;
        if (refusal == null) {
            firstEnd = Math.min(firstEnd, probe.resultNow());
            ends.merge(
                    probe.resultNow(),
                    new Seen(presentMs, probedMs),
                    (old, next) -> new Seen(old.firstMs, next.lastMs));
            ends.headMap(requireNonNullElse(ends.floorKey(records.position()), 0L))
                    .clear();
        }
        probe = null;
    }

    /// The next record, once it has been fetched and an answer has covered it.
    @Nullable
    LogRecord peek() {
        LogRecord record = fetched();
        return record == null || ends.higherKey(record.offset()) == null ? null : record;
    }

    private @Nullable LogRecord fetched() {
        try {
            LogRecord record = records.peek();
            hasFetched |= record != null || records.atEnd();
            return record;
        } catch (RewoundException _) {
            isRewound = true;
            return null;
        }
    }

    /// Whether the partition has lost records that had been read. It then shows no more.
    boolean isRewound() {
        return isRewound;
    }

    /// Shows the fetched records from the one that [#peek] gives on.
    void preview(int limit, Consumer<LogRecord> visitor) {
        if (peek() != null) {
            records.preview(limit, visitor);
        }
    }

    /// Another reader, for records that lie too far ahead for [#preview].
    LogReader readFrom(long offset) {
        return log.read(partition, offset, Log.Isolation.COMMITTED);
    }

    /// The nearest one whose timestamp will do, or null if no answer has shown one yet.
    @Nullable
    Horizon horizon(LongPredicate willDo) {
        for (Map.Entry<Long, Seen> end : ends.entrySet()) {
            if (willDo.test(end.getValue().lastMs - LATENESS_MS)) {
                return new Horizon(end.getKey(), end.getValue().lastMs - LATENESS_MS);
            }
        }
        return null;
    }

    /// For a record that an answer has covered.
    boolean isFromFuture(LogRecord record) {
        return record.timestampMs() > seenMs(record) + Log.SKEW_MS;
    }

    private long seenMs(LogRecord record) {
        return requireNonNull(ends.higherEntry(record.offset())).getValue().firstMs;
    }

    void advance() {
        records.advance();
    }

    /// The timestamp of the next record, or the least one that it can have without being late.
    long nextStampMs() {
        LogRecord record = peek();
        if (record != null) {
            if (record.offset() != datedOffset) {
                date(record);
            }
            return datedMs;
        }
        Map.Entry<Long, Seen> passed = ends.floorEntry(records.position());
        return passed == null || !hasFetched || isRewound ? UNKNOWN_MS : passed.getValue().lastMs - LATENESS_MS;
    }

    /// A timestamp that is missing or in the future gives way to the earliest time at which the record is known to
    /// have been there. After an outage, only the records behind it show that.
    private void date(LogRecord record) {
        datedOffset = record.offset();
        datedMs = record.timestampMs();
        if (datedMs < 0 || isFromFuture(record)) {
            datedMs = isAtLeap && datedMs >= 0 ? 0 : seenMs(record);
            records.preview(LOOK_AHEAD_RECORDS, later -> {
                if (later.timestampMs() >= 0) {
                    datedMs = Math.min(datedMs, later.timestampMs());
                }
            });
        }
    }

    /// Says whether the table is being settled again from before a leap. A timestamp in the future is then from that
    /// leap, and its change is due at once, so that it precedes the leap's input.
    void setAtLeap(boolean isSo) {
        isAtLeap = isSo;
    }

    /// Has [#hasCaughtUp] go by this end, if it is the lower one.
    void endAt(long offset) {
        firstEnd = Math.min(firstEnd, offset);
    }

    /// Whether it has passed all that the partition held when it was first asked.
    boolean hasCaughtUp() {
        var _ = fetched(); // That passes any markers.
        return records.position() >= firstEnd;
    }

    TableProgress.Place place() {
        return new TableProgress.Place(records.position(), records.landmark());
    }

    /// Why it may be holding time back.
    String obstacle() {
        if (refusal != null) {
            return refusal;
        }
        return partition
                + (ends.higherKey(records.position()) == null
                        ? " has yet to show where it ends. If that lasts, it is missing, or one of its replicas does not answer"
                        : " has a backlog or an open transaction");
    }

    @Override
    public void close() {
        records.close();
        if (probe != null) {
            probe.cancel(false);
        }
    }
}
