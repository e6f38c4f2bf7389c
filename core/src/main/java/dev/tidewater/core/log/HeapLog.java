package dev.tidewater.core.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Headers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A log in memory, for writers that run to no effect. It acknowledges at once, and fences nobody.
public final class HeapLog implements Log {
    private record Stored(long offset, long timestampMs, Slice key, Slice value, List<Header> given)
            implements LogRecord {
        @Override
        public Headers headers() {
            Headers.Builder all = new Headers.Builder();
            given.forEach(header ->
                    all.add(new String(header.name(), UTF_8), header.value().toArray()));
            return all.build();
        }

        @Override
        public @Nullable Slice header(byte[] name) {

            return given.stream()
                    .filter(header -> Arrays.equals(header.name(), name))
                    .map(Header::value)
                    .findFirst()
                    .orElse(null);
        }
    }

    private final LongSupplier stampMs;
    private final BiPredicate<Partition, LogRecord> isKept;
    private final Map<Partition, Records> partitions = new HashMap<>();

    /// @param isKept sees each record that is appended. A partition can be read only if all of its records are kept.
    public HeapLog(LongSupplier stampMs, BiPredicate<Partition, LogRecord> isKept) {
        this.stampMs = stampMs;
        this.isKept = isKept;
    }

    private Records of(Partition partition) {
        return partitions.computeIfAbsent(partition, Records::new);
    }

    @Override
    public long producerId() {
        return 0;
    }

    @Override
    public LogReader read(Partition partition, long offset, Isolation isolation) {
        return new Reader(of(partition).kept, offset);
    }

    @Override
    public Appender appender(Partition partition) {
        return of(partition);
    }

    @Override
    public int partitions(String topic) {
        return 0;
    }

    @Override
    public CompletableFuture<Long> endOffset(Partition partition) {
        return CompletableFuture.completedFuture(of(partition).count);
    }

    @Override
    public CompletableFuture<Long> fence(Partition partition, long producerId) {
        throw new IllegalStateException("only a leader fences");
    }

    @Override
    public @Nullable String failure() {
        return null;
    }

    @Override
    public long stalledMs() {
        return 0;
    }

    private final class Records implements Appender {
        private final Partition partition;
        private final List<LogRecord> kept = new ArrayList<>();
        private long count;

        Records(Partition partition) {
            this.partition = partition;
        }

        @Override
        public void append(Slice key, Slice value, Header... headers) {
            List<Header> copies = Stream.of(headers)
                    .map(header -> new Header(new String(header.name(), UTF_8), copy(header.value())))
                    .toList();
            LogRecord record = new Stored(count++, stampMs.getAsLong(), copy(key), copy(value), copies);
            if (isKept.test(partition, record)) {
                kept.add(record);
            }
        }

        private static Slice copy(Slice bytes) {
            return bytes.isNull() ? new Slice() : Slice.of(bytes.toArray());
        }

        @Override
        public long appended() {
            return count;
        }

        @Override
        public long acknowledged() {
            return count;
        }

        @Override
        public long backlogBytes() {
            return 0;
        }
    }

    private static final class Reader implements LogReader {
        private final List<LogRecord> records;
        private int position;

        Reader(List<LogRecord> records, long offset) {
            this.records = records;
            this.position = Math.toIntExact(offset);
        }

        @Override
        public @Nullable LogRecord peek() {
            return atEnd() ? null : records.get(position);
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
            return position >= records.size();
        }

        @Override
        public void preview(int limit, Consumer<LogRecord> visitor) {
            records.stream().skip(position).limit(limit).forEach(visitor);
        }

        @Override
        public void close() {}
    }
}
