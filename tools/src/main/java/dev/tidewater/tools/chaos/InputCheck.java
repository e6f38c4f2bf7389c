package dev.tidewater.tools.chaos;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.node.rejects.RejectRetry;
import dev.tidewater.tools.verify.Logs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/// Compares an input lane with what its producer was told: each acknowledged record is there, at its offset and with
/// its timestamp, and any other is the engine's own or one whose send failed, once.
final class InputCheck {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private InputCheck() {}

    /// The first fault, if any.
    static Optional<String> run(Partition lane, Recording recording, Logs logs) {
        Tape acknowledged = Recording.of(recording.acknowledged(), lane);
        List<ConsumerRecord<byte[], byte[]>> doubtful = readAll(Recording.of(recording.doubtful(), lane));
        try (Reader told = new Reader(acknowledged.open(), acknowledged.end());
                Reader log =
                        new Reader(logs.open(lane, 0), logs.ends(List.of(lane)).getOrDefault(lane, 0L))) {
            var due = told.next();
            for (var found = log.next(); found != null; found = log.next()) {
                if (due != null && due.offset() <= found.offset()) {
                    if (due.offset() < found.offset() || due.timestamp() != found.timestamp() || !same(due, found)) {
                        break;
                    }
                    due = told.next();
                } else if (!isEngines(found) && !removeFirst(doubtful, found)) {
                    return Optional.of("%s holds a record at offset %d that was not sent, or is there twice"
                            .formatted(lane, found.offset()));
                }
            }
            return Optional.ofNullable(due)
                    .map(lost -> "%s does not hold the record that was acknowledged at offset %d and time %d"
                            .formatted(lane, lost.offset(), lost.timestamp()));
        }
    }

    /// How many rejects a lane has been sent again.
    static long countRetries(Partition lane, Logs logs) {
        long count = 0;
        try (Reader log =
                new Reader(logs.open(lane, 0), logs.ends(List.of(lane)).getOrDefault(lane, 0L))) {
            for (var found = log.next(); found != null; found = log.next()) {
                count += found.headers().lastHeader(RejectRetry.HEADER) == null ? 0 : 1;
            }
        }
        return count;
    }

    /// Shows a partition's records up to its present end, without the engine's own.
    static void forEachOfUsers(Partition partition, Logs logs, Consumer<ConsumerRecord<byte[], byte[]>> visitor) {
        try (Reader log = new Reader(
                logs.open(partition, 0), logs.ends(List.of(partition)).getOrDefault(partition, 0L))) {
            for (var found = log.next(); found != null; found = log.next()) {
                if (!isEngines(found)) {
                    visitor.accept(found);
                }
            }
        }
    }

    private static boolean isEngines(ConsumerRecord<byte[], byte[]> record) {
        return record.headers().lastHeader(Control.HEADER) != null
                || record.headers().lastHeader(Origin.HEADER) != null
                || record.headers().lastHeader(RejectRetry.HEADER) != null;
    }

    private static boolean same(ConsumerRecord<byte[], byte[]> one, ConsumerRecord<byte[], byte[]> other) {
        return Arrays.equals(one.key(), other.key()) && Arrays.equals(one.value(), other.value());
    }

    private static boolean removeFirst(
            List<ConsumerRecord<byte[], byte[]>> records, ConsumerRecord<byte[], byte[]> like) {
        return records.stream()
                .filter(record -> same(record, like))
                .findFirst()
                .map(records::remove)
                .orElse(false);
    }

    private static List<ConsumerRecord<byte[], byte[]>> readAll(Tape tape) {
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        try (Logs.Cursor cursor = tape.open()) {
            while (records.size() < tape.count()) {
                records.addAll(cursor.poll(POLL));
            }
        }
        return records;
    }

    /// A cursor's records up to an offset, one at a time.
    private static final class Reader implements AutoCloseable {
        private final Logs.Cursor cursor;
        private final long end;
        private final Deque<ConsumerRecord<byte[], byte[]>> ahead = new ArrayDeque<>();

        Reader(Logs.Cursor cursor, long end) {
            this.cursor = cursor;
            this.end = end;
        }

        @Nullable
        ConsumerRecord<byte[], byte[]> next() {
            long startNs = System.nanoTime();
            while (ahead.isEmpty() && cursor.position() < end) {
                ahead.addAll(cursor.poll(POLL));
                if (System.nanoTime() - startNs > PATIENCE.toNanos()) {
                    throw new IllegalStateException("Kafka does not serve the input; see the brokers' logs");
                }
            }
            return ahead.poll();
        }

        @Override
        public void close() {
            cursor.close();
        }
    }
}
