package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;

import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/// One reader: what it has fetched, whether it wants more, and what its leader's answers mean.
final class KafkaReader implements LogReader {
    private static final long RETRY_NS = 20 * MS;
    /// A reader that holds less than this goes on fetching, which keeps it in the same request as its neighbours.
    private static final int SMALL_BYTES = 32 << 10;
    /// While there is room it fetches this far ahead, so that a caller who waits for a cold cell can see what follows.
    private static final int AHEAD_BYTES = 512 << 10;
    /// Damage on the way passes. Damage that comes back this often is in the log.
    private static final int MAX_DAMAGED_FETCHES = 3;

    final Route route;
    final Isolation isolation;
    private final Fetcher fetcher;
    private final LoopTime time;
    private final FetchedRecords records;
    /// The end that the latest answer reported, or -1 before the first.
    private long end = -1;

    private long notBeforeNs;
    private long gatherNs;
    private long gatherUntilNs;
    private long lastDataNs;
    /// By when an answer should have come, or the greatest long if none is wanted.
    private long answerDueNs = Long.MAX_VALUE;

    private int askedLeaderEpoch;
    private int damagedFetches;
    private boolean inFlight;
    private boolean closed;
    private @Nullable RangeCheck rangeCheck;
    private @Nullable LogGapException gap;

    KafkaReader(Route route, Isolation isolation, FetchedRecords records, Fetcher fetcher, LoopTime time) {
        this.route = route;
        this.isolation = isolation;
        this.records = records;
        this.fetcher = fetcher;
        this.time = time;
    }

    @Override
    public @Nullable LogRecord peek() {
        LogRecord record;
        try {
            record = records.peek();
        } catch (DamagedBatchException e) {
            onDamaged(e);
            records.discard();
            record = null;
        }
        if (record == null && gap != null) {
            throw gap;
        }
        return record;
    }

    @Override
    public void advance() {
        records.advance();
    }

    @Override
    public long position() {
        return records.position();
    }

    @Override
    public boolean atEnd() {
        return end >= 0 && records.position() >= end;
    }

    @Override
    public void preview(int limit, Consumer<LogRecord> visitor) {
        try {
            records.preview(limit, visitor);
        } catch (DamagedBatchException e) {
            onDamaged(e);
            records.discard();
        }
    }

    @Override
    public void gather(long intervalMs) {
        gatherNs = intervalMs * MS;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            records.discard();
            fetcher.remove(this);
        }
    }

    boolean hasGap() {
        return gap != null;
    }

    long heldBytes() {
        return records.heldBytes();
    }

    long lastDataNs() {
        return lastDataNs;
    }

    long answerDueNs() {
        return gap == null ? answerDueNs : Long.MAX_VALUE;
    }

    /// Whether a fetch would have to wait for new records.
    boolean hasCaughtUp() {
        return end >= 0 && records.fetchOffset() >= end;
    }

    /// The broker to fetch from now, or null if no fetch is wanted or possible.
    @Nullable
    Broker source(boolean mayFetchAhead) {
        if (gap == null && route.gap != null) {
            stop(route.gap);
        }
        boolean wantsMore = records.heldBytes() < SMALL_BYTES
                || (mayFetchAhead && (records.fetches() < 2 || records.heldBytes() < AHEAD_BYTES));
        if (inFlight || gap != null) {
            return null;
        }
        if (!wantsMore) {
            answerDueNs = Long.MAX_VALUE;
            return null;
        }
        if (answerDueNs == Long.MAX_VALUE) {
            answerDueNs = time.nowNs() + Fetcher.LONGEST_WAIT_NS;
        }
        if (rangeCheck != null) {
            if (!rangeCheck.wasStaleLeader()) {
                LogGapException verdict = rangeCheck.gap();
                if (verdict != null) {
                    stop(verdict);
                }
                return null;
            }
            rangeCheck = null;
        }
        if (hasCaughtUp() && !time.reached(gatherUntilNs)) {
            return null;
        }
        return time.reached(notBeforeNs) ? route.target() : null;
    }

    FetchPartition ask(int maxBytes) {
        inFlight = true;
        askedLeaderEpoch = route.leaderEpoch;
        return new FetchPartition()
                .setPartition(route.partition.index())
                .setCurrentLeaderEpoch(askedLeaderEpoch)
                .setFetchOffset(records.fetchOffset())
                .setLastFetchedEpoch(records.lastLeaderEpoch())
                .setPartitionMaxBytes(maxBytes);
    }

    void onLost() {
        inFlight = false;
        restUntil(time.nowNs() + RETRY_NS);
    }

    void restUntil(long timeNs) {
        notBeforeNs = Math.max(notBeforeNs, timeNs);
        time.wakeAt(notBeforeNs);
    }

    /// Returns whether the answer brought any batch.
    boolean onAnswer(PartitionData answer) {
        inFlight = false;
        Errors error = Errors.forCode(answer.errorCode());
        if (closed || gap != null) {
            return false;
        } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
            rangeCheck = fetcher.checkRange(route, records.fetchOffset(), askedLeaderEpoch);
        } else if (error != Errors.NONE) {
            fetcher.onRetry(route, error);
            onLost();
        } else if (answer.divergingEpoch().epoch() >= 0) {
            stop("the log has lost records: it was read up to offset %d, but now differs from offset %d on"
                    .formatted(records.fetchOffset(), answer.divergingEpoch().endOffset()));
        } else {
            return accept(answer);
        }
        return false;
    }

    private boolean accept(PartitionData answer) {
        long before = records.fetchOffset();
        boolean committed = isolation == Isolation.COMMITTED;
        answerDueNs = Long.MAX_VALUE;
        end = committed ? answer.lastStableOffset() : answer.highWatermark();
        if (answer.records() instanceof MemoryRecords batches && batches.sizeInBytes() > 0) {
            try {
                records.add(
                        unshared(batches.buffer()),
                        committed
                                ? new AbortedTransactions(
                                        Objects.requireNonNullElse(answer.abortedTransactions(), List.of()))
                                : null);
                damagedFetches = 0;
            } catch (DamagedBatchException e) {
                if (++damagedFetches == MAX_DAMAGED_FETCHES) {
                    onDamaged(e);
                }
                onLost();
            }
        }
        if (records.fetchOffset() > before) {
            lastDataNs = time.nowNs();
            gatherUntilNs = lastDataNs + gatherNs;
            return true;
        }
        if (!hasCaughtUp()) {
            restUntil(time.nowNs() + MS);
        }
        return false;
    }

    /// Copies a small part of a large response. Otherwise a slow reader would keep all the others' bytes alive.
    private static ByteBuffer unshared(ByteBuffer part) {
        int start = part.arrayOffset() + part.position();
        int whole = part.array().length;
        if (whole < SMALL_BYTES / 4 || part.remaining() > whole / 2) {
            return part;
        }
        return ByteBuffer.wrap(Arrays.copyOfRange(part.array(), start, start + part.remaining()));
    }

    private void onDamaged(DamagedBatchException e) {
        stop("the log cannot be read beyond offset " + records.position() + ": " + e.getMessage());
    }

    private void stop(String reason) {
        stop(new LogGapException(route.partition + ": " + reason));
    }

    private void stop(LogGapException found) {
        gap = found;
        fetcher.onGap();
    }
}
