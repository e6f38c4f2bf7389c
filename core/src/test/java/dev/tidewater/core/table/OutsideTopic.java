package dev.tidewater.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Cleanup;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.log.TrimmedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The topic `rows`, with all that its owner and Kafka may do to it, as a log that answers at once.
final class OutsideTopic implements Log {
    private static final class Part {
        final NavigableMap<Long, MemoryLog.Stored> records = new TreeMap<>();
        long start;
        long end;
        long compactedTo;
    }

    Cleanup cleanup = Cleanup.COMPACTED;

    /// How many of the newest partitions the log has yet to hear of, and how old its count is.
    int uncounted;

    long countAgeMs;

    /// How many it has opened.
    int readers;

    private final List<Part> parts = new ArrayList<>();
    private int lives;

    void makeAgain(int partitions) {
        lives++;
        parts.clear();
        IntStream.range(0, partitions).forEach(_ -> addPartition());
    }

    void addPartition() {
        parts.add(new Part());
    }

    void write(int partition, long stampMs, String key, @Nullable String value, Map<ByteBuffer, Slice> headers) {
        Part part = parts.get(partition);
        Slice bytes = value == null ? new Slice() : Slice.of(value.getBytes(UTF_8));
        part.records.put(
                part.end, new MemoryLog.Stored(part.end, stampMs, Slice.of(key.getBytes(UTF_8)), bytes, headers));
        part.end++;
    }

    void deleteBefore(int partition, long offset) {
        parts.get(partition).start = offset;
    }

    void compactAway(int partition, long... offsets) {
        Part part = parts.get(partition);
        for (long offset : offsets) {
            part.records.remove(offset);
            part.compactedTo = Math.max(part.compactedTo, offset + 1);
        }
    }

    @Override
    public LogReader read(Partition partition, long offset, Isolation isolation) {
        Part part = parts.get(partition.index());
        readers++;
        return new LogReader() {
            private long position = offset;

            @Override
            public @Nullable LogRecord peek() {
                if (position < part.start) {
                    throw new TrimmedException("trimmed", part.start);
                }
                position = requireNonNullElse(part.records.ceilingKey(position), Math.max(position, part.end));
                return part.records.get(position);
            }

            @Override
            public void advance() {
                position++;
            }

            @Override
            public long position() {
                return position;
            }

            @Override
            public boolean atEnd() {
                return position >= part.end;
            }

            @Override
            public long compactedTo() {
                return part.compactedTo;
            }

            @Override
            public void preview(int limit, Consumer<LogRecord> visitor) {
                part.records.tailMap(position).values().stream().limit(limit).forEach(visitor);
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public int partitions(String topic) {
        return parts.size() - uncounted;
    }

    @Override
    public long partitionsAgeMs(String topic) {
        return countAgeMs;
    }

    @Override
    public String topicId(String topic) {
        return "id-" + lives;
    }

    @Override
    public Cleanup cleanup(String topic) {
        return cleanup;
    }

    @Override
    public CompletableFuture<Long> endOffset(Partition partition) {
        return CompletableFuture.completedFuture(parts.get(partition.index()).end);
    }

    @Override
    public long producerId() {
        return 0;
    }

    @Override
    public Appender appender(Partition partition) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Long> fence(Partition partition, long producerId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public @Nullable String failure() {
        return null;
    }

    @Override
    public long stalledMs() {
        return 0;
    }
}
