package dev.tidewater.kafka;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.table.TableLoad;
import dev.tidewater.internal.table.DeclaredTable;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/// Reads and appends while a job is being created. Every method blocks.
public final class BlockingLog implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /// A trial load believes every timestamp.
    private static final long AFTER_ALL_STAMPS_MS = Long.MAX_VALUE / 2;

    private final KafkaLog log;

    public BlockingLog(Topics topics) {
        this(topics.config());
    }

    /// Nobody fences this writer, so it needs no transactional id.
    public BlockingLog(KafkaConfig config) {
        log = KafkaLog.open(config.withFencing(Fencing.MARKER));
    }

    public void append(Partition partition, byte @Nullable [] value) {
        append(log, partition, value);
    }

    /// The same for any log.
    public static void append(KafkaLog log, Partition partition, byte @Nullable [] value) {
        Appender appender = log.appender(partition);
        appender.append(new Slice(), value == null ? new Slice() : Slice.of(value));
        log.await(
                "an append to " + partition,
                TIMEOUT,
                () -> appender.acknowledged() == appender.appended() || log.failure() != null);
        if (log.failure() != null) {
            throw new KafkaException(log.failure());
        }
    }

    /// Leaves the marker of a fence, whose writer has sent nothing.
    public static void mark(Topics topics, Fencing fencing, Partition partition) {
        KafkaConfig config = topics.config().withFencing(fencing);
        try (KafkaLog writer = KafkaLog.open(config);
                KafkaLog fencer = KafkaLog.open(config)) {
            CompletableFuture<Long> marker = fencer.fence(partition, writer.producerId());
            fencer.await("a marker in " + partition, TIMEOUT, marker::isDone);
            var _ = AdminCalls.join(marker);
        }
    }

    /// See [Log#clockOffsetMs].
    public long clockOffsetMs() {
        return log.clockOffsetMs();
    }

    /// See [Log#provenEnd].
    public long end(Partition partition) {
        return end(partition, Log::provenEnd);
    }

    public long end(Partition partition, BiFunction<Log, Partition, CompletableFuture<Long>> query) {
        return await("the end of " + partition, query.apply(log, partition));
    }

    /// See [Landmarks#at].
    public Optional<Landmark> landmarkAt(Partition partition, long offset) {
        return await("records of " + partition, log.landmarks().at(partition, offset));
    }

    /// See [Landmarks#isLost].
    public boolean isLost(Sighting seen) {
        return await("records of " + seen.partition(), log.landmarks().isLost(seen));
    }

    private <T> T await(String what, CompletableFuture<T> answer) {
        log.await(what, TIMEOUT, answer::isDone);
        return AdminCalls.join(answer);
    }

    /// Shows the records before `end` that are in no transaction.
    public void read(Partition partition, long start, long end, Consumer<LogRecord> visitor) {
        read(partition, start, end, Log.Isolation.REPLICATED, visitor);
    }

    public void read(Partition partition, long start, long end, Log.Isolation isolation, Consumer<LogRecord> visitor) {
        try (LogReader reader = log.read(partition, start, isolation)) {
            while (reader.position() < end) {
                log.await("records of " + partition, TIMEOUT, () -> reader.peek() != null || reader.position() >= end);
                for (LogRecord record; reader.position() < end && (record = reader.peek()) != null; reader.advance()) {
                    visitor.accept(record);
                }
            }
        }
    }

    /// Shows committed records until the visitor returns false, or no more are there.
    public void readWhile(Partition partition, long start, Predicate<LogRecord> visitor) {
        try (LogReader reader = log.read(partition, start, Log.Isolation.COMMITTED)) {
            while (true) {
                log.await("records of " + partition, TIMEOUT, () -> reader.peek() != null || reader.atEnd());
                LogRecord record = reader.peek();
                if (record == null || !visitor.test(record)) {
                    return;
                }
                reader.advance();
            }
        }
    }

    /// The offset of the first committed record from `start` on that is still there and passes a test, or else the end.
    long find(Partition partition, long start, Predicate<LogRecord> test) {
        long end = end(partition);
        for (long from = start; from < end; ) {
            try (LogReader reader = log.read(partition, from, Log.Isolation.COMMITTED)) {
                while (true) {
                    log.await(
                            "records of " + partition + ", which may have an open transaction,",
                            TIMEOUT,
                            () -> reader.peek() != null || reader.position() >= end);
                    LogRecord record = reader.peek();
                    if (record == null || record.offset() >= end) {
                        return end;
                    }
                    if (test.test(record)) {
                        return record.offset();
                    }
                    reader.advance();
                }
            } catch (TrimmedException e) {
                from = e.start();
            }
        }
        return end;
    }

    /// Loads a topic up to these offsets as a shared table, and says how that has ended.
    public TableLoad.Outcome tryAsTable(DeclaredTable<?, ?> table, List<Long> ends) {
        try (TableLoad load = new TableLoad(log, table, ends, AFTER_ALL_STAMPS_MS)) {
            while (load.outcome() == TableLoad.Outcome.PENDING) {
                log.await(
                        "records of " + table.topic(),
                        TIMEOUT,
                        () -> load.advance(AFTER_ALL_STAMPS_MS) || load.outcome() != TableLoad.Outcome.PENDING);
            }
            return load.outcome();
        }
    }

    @Override
    public void close() {
        log.close();
    }
}
