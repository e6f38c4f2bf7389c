package dev.tidewater.core.bridge;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.wire.SourceTime;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// One partition of a [Merge]: its next record with that one's time, and since when it is known to have had no other.
///
/// A reader's own word that it is at the end may be old, if its broker or its thread has stalled. So the partition's
/// end is asked for again and again, and each answer proves something about the moment of its question.
final class Inflow implements AutoCloseable {
    /// For how long after its stamp a record may still be on its way into the topic, and keep its own time.
    static final long TRANSIT_MS = 250;

    private static final int MOST_PROBES = 32;

    private record Probe(long askedMs, CompletableFuture<Long> end) {}

    final Partition partition;

    private final Log log;
    private final LogReader records;
    private final Dating dating;
    private final Deque<Probe> probes = new ArrayDeque<>();

    /// All that the partition held at this time has been passed.
    private long drainedMs;

    private @Nullable LogRecord head;
    private long headMs;
    private long arrivedMs;

    Inflow(Log log, Partition partition, long offset, long timeMs, Consumer<Skip> onSkip) {
        this.log = log;
        this.partition = partition;
        this.records = new SkippingReader(log, partition, offset, null, onSkip);
        this.dating = new Dating(timeMs);
    }

    void probe(long presentMs) {
        if (probes.size() < MOST_PROBES) {
            probes.add(new Probe(presentMs, log.endOffset(partition)));
        }
    }

    /// Takes the next record as its head, and returns whether one has been fetched.
    boolean findHead(long presentMs) {
        LogRecord record = records.peek();
        takeAnswers();
        if (record == null) {
            return false;
        }
        headMs = dating.next(records, record.timestampMs(), presentMs);
        arrivedMs = Math.max(headMs, drainedMs);
        head = records.peek();
        return head != null;
    }

    private void takeAnswers() {
        while (!probes.isEmpty() && probes.getFirst().end().isDone()) {
            Probe probe = probes.getFirst();
            if (!probe.end().isCompletedExceptionally()) {
                if (probe.end().resultNow() > records.position()) {
                    return;
                }
                drainedMs = probe.askedMs();
            }
            probes.removeFirst();
        }
    }

    LogRecord head() {
        return requireNonNull(head);
    }

    void passHead() {
        head = null;
        records.advance();
    }

    long headMs() {
        return headMs;
    }

    /// The earliest that the head can have been written. For history that is being written now, that is not its stamp.
    long arrivedMs(long presentMs) {
        // The clock has been set back since, and is not waited for.
        return arrivedMs > presentMs + SourceTime.SKEW_MS ? 0 : arrivedMs;
    }

    /// No record that it has yet to pass is stamped before this, unless that was slow on its way.
    long settledMs() {
        return drainedMs - TRANSIT_MS;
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
    }
}
