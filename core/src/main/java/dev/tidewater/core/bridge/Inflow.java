package dev.tidewater.core.bridge;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/// One partition of a bridged topic: its next records, and what is known of the timestamps that are still to come.
final class Inflow implements AutoCloseable {
    /// Takes the records that are to be copied.
    interface Receiver {
        void accept(int partition, LogRecord record);
    }

    /// More unread blocks than this are a backlog.
    private static final int BACKLOG_BLOCKS = 8;

    final Partition partition;

    private final LogReader records;
    private final Scout scout;
    private final Drainage drainage;
    private final DecompressionBudget budget;
    private final int backlogOffsets;
    private final LongConsumer onStamp;

    private OptionalLong headStampMs = OptionalLong.empty();

    /// Whether it has had a record at hand, or has awaited a scan, since the last probe.
    private boolean wasBusy;
    /// Whether its backlog has yet to be scanned to its end.
    private boolean isUnscanned;

    /// @param mayHaveBeenOut whether nobody has watched the partition lately
    /// @param stampOf gives the timestamp by which a record is sorted
    /// @param onStamp hears each record's timestamp when that is first read
    Inflow(
            Log log,
            Partition partition,
            long offset,
            int blockOffsets,
            boolean mayHaveBeenOut,
            DecompressionBudget budget,
            ToLongFunction<LogRecord> stampOf,
            LongConsumer onStamp,
            LongFunction<LogReader> readFrom) {
        this.partition = partition;
        this.records = readFrom.apply(offset);
        this.budget = budget;
        this.scout = new Scout(readFrom, blockOffsets, stampOf, onStamp);
        this.onStamp = onStamp;
        this.drainage = new Drainage(log, partition, mayHaveBeenOut);
        this.backlogOffsets = BACKLOG_BLOCKS * blockOffsets;
    }

    void probe(long presentMs) {
        drainage.probe(presentMs, wasBusy || hasScanned());
        wasBusy = false;
    }

    /// Takes in the answers to its probes.
    void review(long presentMs) {
        drainage.onPosition(seen(), presentMs);
    }

    /// Every record before this offset has been scanned or handed on.
    private long seen() {
        return Math.max(records.position(), scout.position());
    }

    /// The timestamp of its next record, if that has been fetched.
    OptionalLong headStampMs() {
        if (headStampMs.isEmpty()) {
            LogRecord record = records.peek();
            headStampMs = record == null ? OptionalLong.empty() : OptionalLong.of(record.timestampMs());
            budget.onRead(records);
        }
        wasBusy |= headStampMs.isPresent();
        return headStampMs;
    }

    /// Hands on up to `limit` fetched records, and returns how many.
    int take(int limit, Receiver receiver) {
        return takeBefore(Long.MAX_VALUE, limit, receiver);
    }

    /// The offset after its next record and those behind it that fit, or else its position.
    long fetchedEnd(int limit, Predicate<LogRecord> fits) {
        LogRecord head = records.peek();
        long[] end = {head == null ? records.position() : head.offset() + 1};
        if (head != null) {
            records.preview(limit, record -> end[0] = fits.test(record) ? record.offset() + 1 : end[0]);
        }
        budget.onRead(records);
        return end[0];
    }

    /// Like [#take], for the records before an offset.
    int takeBefore(long end, int limit, Receiver receiver) {
        headStampMs = OptionalLong.empty();
        int taken = 0;
        for (LogRecord record;
                taken < limit && (record = records.peek()) != null && record.offset() < end;
                records.advance(), taken++) {
            if (record.offset() >= scout.position()) {
                onStamp.accept(record.timestampMs());
            }
            receiver.accept(partition.index(), record);
        }
        budget.onRead(records);
        wasBusy |= taken > 0;
        return taken;
    }

    /// Whether it has a backlog whose timestamps are not all known. Each answer about its end is judged only once,
    /// since what lies behind an open transaction cannot be scanned.
    ///
    /// @param scansAll whether a single record counts as a backlog
    boolean awaitsScan(boolean scansAll) {
        isUnscanned |= drainage.takeEnd() - seen() > (scansAll ? 0 : backlogOffsets);
        wasBusy |= isUnscanned && !scout.atEnd();
        return isUnscanned;
    }

    /// See [Scout#scan].
    int scan(long passedMs, int limit, long presentMs) {
        int count = scout.scan(records.position(), passedMs, presentMs + BridgeClock.MOST_AHEAD_MS, limit);
        review(presentMs);
        // No backlog is copied before every partition has had a proof, so the first cannot be left to the copying.
        if (scout.atEnd() && drainage.drainedMs() > 0) {
            scout.close();
            isUnscanned = false;
        }
        return count;
    }

    /// Whether some records that have been scanned are still to be handed on.
    boolean hasScanned() {
        return records.position() < scout.position();
    }

    /// Whether it is known to have so little left that the order of copying does not matter.
    boolean isLive() {
        return drainage.knowsEnd() && !isUnscanned && !hasScanned();
    }

    /// All that it held at this time has been scanned or handed on, and its producers were not held up. 0 until that
    /// is known of some time.
    long trustedMs() {
        return drainage.trustedMs();
    }

    /// No record that it has yet to hand on has an earlier timestamp, unless that took over `latenessMs` to arrive.
    long boundMs(long latenessMs) {
        long quietMs = trustedMs() == 0 ? 0 : trustedMs() - latenessMs;
        return Math.min(scout.leastMs(records.position()), quietMs);
    }

    boolean atEnd() {
        return records.atEnd();
    }

    long position() {
        return records.position();
    }

    @Override
    public void close() {
        records.close();
        scout.close();
    }
}
