package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.log.TrimmedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;

/// Logs that a test can edit. A record's offset is its index.
final class MemoryLogs implements Logs {
    @SuppressWarnings("ArrayRecordComponent")
    record Entry(long timeMs, byte[] key, byte[] value, Map<String, byte[]> headers) {}

    private final Map<Partition, List<Entry>> partitions = new ConcurrentHashMap<>();

    /// Where each partition that has been trimmed starts.
    final Map<Partition, Long> starts = new ConcurrentHashMap<>();

    /// The offset of a record that was aborted, in each partition that has one.
    final Map<Partition, Long> aborted = new ConcurrentHashMap<>();

    private final Map<Partition, CompletableFuture<Void>> firstReads = new ConcurrentHashMap<>();

    /// Completes when a cursor has taken records from the partition.
    CompletableFuture<Void> firstRead(Partition partition) {
        return firstReads.computeIfAbsent(partition, _ -> new CompletableFuture<>());
    }

    List<Entry> entries(Partition partition) {
        return partitions.computeIfAbsent(partition, _ -> Collections.synchronizedList(new ArrayList<>()));
    }

    Appender appender(Partition partition, long timeMs) {
        return new Appender() {
            @Override
            public void append(Slice key, Slice value, Header... headers) {
                entries(partition)
                        .add(new Entry(
                                timeMs,
                                bytes(key),
                                bytes(value),
                                List.of(headers).stream()
                                        .collect(toMap(
                                                each -> new String(each.name(), UTF_8),
                                                each -> each.value().toArray()))));
            }

            @Override
            public long appended() {
                return entries(partition).size();
            }

            @Override
            public long acknowledged() {
                return appended();
            }

            @Override
            public long backlogBytes() {
                return 0;
            }
        };
    }

    static byte[] bytes(Slice slice) {
        return slice.isNull() ? null : slice.toArray();
    }

    @Override
    public Map<Partition, Long> ends(List<Partition> wanted) {
        return wanted.stream()
                .collect(toMap(each -> each, each -> (long) entries(each).size()));
    }

    @Override
    public int partitions(String topic, int atFirst) {
        return (int) partitions.keySet().stream()
                .filter(each -> each.topic().equals(topic))
                .count();
    }

    @Override
    public Cursor open(Partition partition, long offset) {
        return open(partition, offset, aborted.getOrDefault(partition, -1L));
    }

    @Override
    public Cursor openWithAborted(Partition partition, long offset) {
        return open(partition, offset, -1);
    }

    private Cursor open(Partition partition, long offset, long hidden) {
        return new Cursor() {
            private int next = (int) offset;

            @Override
            public List<ConsumerRecord<byte[], byte[]>> poll(Duration timeout) {
                long start = starts.getOrDefault(partition, 0L);
                if (next < start) {
                    throw new TrimmedException(partition + " starts at " + start, start);
                }
                List<ConsumerRecord<byte[], byte[]>> batch = new ArrayList<>();
                for (; next < entries(partition).size() && batch.size() < 500; next++) {
                    if (next == hidden) {
                        continue;
                    }
                    Entry entry = entries(partition).get(next);
                    RecordHeaders headers = new RecordHeaders();
                    entry.headers().forEach(headers::add);
                    batch.add(Unread.ifTooLarge(new ConsumerRecord<>(
                            partition.topic(),
                            partition.index(),
                            next,
                            entry.timeMs(),
                            TimestampType.LOG_APPEND_TIME,
                            entry.key() == null ? -1 : entry.key().length,
                            entry.value() == null ? -1 : entry.value().length,
                            entry.key(),
                            entry.value(),
                            headers,
                            Optional.empty())));
                }
                if (!batch.isEmpty()) {
                    firstRead(partition).complete(null);
                }
                LockSupport.parkNanos(batch.isEmpty() ? timeout.toNanos() : 0);
                return batch;
            }

            @Override
            public long position() {
                return next;
            }

            @Override
            public void close() {}
        };
    }
}
