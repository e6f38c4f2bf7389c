package dev.tidewater.core.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Headers;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Lets a writer run one lane without changing anything. It reads the real input, but its ledger is in memory, and
/// whatever else it appends goes only to a listener.
public final class SandboxLog implements Log {
    /// Hears of a record that would have been appended. Its bytes last only for the call.
    public interface Listener {
        void onAppend(Partition partition, LogRecord record);
    }

    private record Appended(long offset, Slice key, Slice value, List<Header> given) implements LogRecord {
        @Override
        public Headers headers() {
            Headers.Builder all = new Headers.Builder();
            given.forEach(header ->
                    all.add(new String(header.name(), UTF_8), header.value().toArray()));
            return all.build();
        }

        @Override
        public long timestampMs() {
            return 0;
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

    private final Log real;
    private final Partition ledger;
    private final Listener listener;
    private final List<LogRecord> ledgerRecords = new ArrayList<>();
    private final Map<Partition, Appender> appenders = new HashMap<>();

    public SandboxLog(Log real, Partition ledger, Listener listener) {
        this.real = real;
        this.ledger = ledger;
        this.listener = listener;
    }

    @Override
    public long producerId() {
        return real.producerId();
    }

    @Override
    public LogReader read(Partition partition, long offset, Isolation isolation) {
        return partition.equals(ledger) ? new MemoryReader(offset) : real.read(partition, offset, isolation);
    }

    @Override
    public Appender appender(Partition partition) {
        return appenders.computeIfAbsent(partition, MemoryAppender::new);
    }

    @Override
    public int partitions(String topic) {
        return real.partitions(topic);
    }

    @Override
    public CompletableFuture<Long> endOffset(Partition partition) {
        return partition.equals(ledger)
                ? CompletableFuture.completedFuture((long) ledgerRecords.size())
                : real.endOffset(partition);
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
        return real.stalledMs();
    }

    private final class MemoryAppender implements Appender {
        private final Partition partition;
        private long count;

        MemoryAppender(Partition partition) {
            this.partition = partition;
        }

        @Override
        public void append(Slice key, Slice value, Header... headers) {
            if (partition.equals(ledger)) {
                ledgerRecords.add(new Appended(count, Slice.of(key.toArray()), Slice.of(value.toArray()), List.of()));
            } else {
                listener.onAppend(partition, new Appended(count, key, value, List.of(headers)));
            }
            count++;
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

    private final class MemoryReader implements LogReader {
        private int position;

        MemoryReader(long offset) {
            position = Math.toIntExact(offset);
        }

        @Override
        public @Nullable LogRecord peek() {
            return atEnd() ? null : ledgerRecords.get(position);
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
            return position >= ledgerRecords.size();
        }

        @Override
        public void preview(int limit, Consumer<LogRecord> visitor) {
            ledgerRecords.stream().skip(position).limit(limit).forEach(visitor);
        }

        @Override
        public void close() {}
    }
}
