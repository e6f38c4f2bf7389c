package dev.tidewater.core.coordinator;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/// One producer's view of a log that acknowledges at once, unless that producer is cut off.
final class MemoryLog implements Log {
    record Stored(long offset, long timestampMs, Slice key, Slice value) implements LogRecord {
        @Override
        public Slice header(byte[] name) {
            return null;
        }
    }

    /// What all producers share.
    static final class Topics {
        final Map<Partition, List<Stored>> partitions = new HashMap<>();
        final List<Long> fenced = new ArrayList<>();

        List<Stored> of(Partition partition) {
            return partitions.computeIfAbsent(partition, _ -> new ArrayList<>());
        }
    }

    private final Topics topics;
    private final long producerId;
    private final Clock clock;
    private final List<Runnable> held = new ArrayList<>();
    private final Map<Partition, Appender> appenders = new HashMap<>();
    private long cutOffMs = -1;
    boolean fencesHang;

    MemoryLog(Topics topics, long producerId, Clock clock) {
        this.topics = topics;
        this.producerId = producerId;
        this.clock = clock;
    }

    void cutOff() {
        cutOffMs = clock.nowMs();
    }

    void heal() {
        cutOffMs = -1;
        held.forEach(Runnable::run);
        held.clear();
    }

    @Override
    public long producerId() {
        return producerId;
    }

    @Override
    public LogReader read(Partition partition, long offset, Isolation isolation) {
        List<Stored> records = topics.of(partition);
        return new LogReader() {
            private int next = (int) offset;

            @Override
            public LogRecord peek() {
                return cutOffMs >= 0 || atEnd() ? null : records.get(next);
            }

            @Override
            public void advance() {
                next++;
            }

            @Override
            public long position() {
                return next;
            }

            @Override
            public boolean atEnd() {
                return next >= records.size();
            }

            @Override
            public void preview(int limit, Consumer<LogRecord> visitor) {
                records.stream().skip(next).limit(limit).forEach(visitor);
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public Appender appender(Partition partition) {
        return appenders.computeIfAbsent(partition, _ -> new Appender() {
            private long appended;
            private long acknowledged;

            @Override
            public void append(Slice key, Slice value, Header... headers) {
                Slice keyCopy = Slice.of(key.toArray());
                Slice valueCopy = value.isNull() ? new Slice() : Slice.of(value.toArray());
                appended++;
                held.add(() -> {
                    List<Stored> records = topics.of(partition);
                    records.add(new Stored(records.size(), clock.wallMs(), keyCopy, valueCopy));
                    acknowledged++;
                });
                if (cutOffMs < 0) {
                    heal();
                }
            }

            @Override
            public long appended() {
                return appended;
            }

            @Override
            public long acknowledged() {
                return acknowledged;
            }

            @Override
            public long backlogBytes() {
                return 0;
            }
        });
    }

    @Override
    public void confirmConnectionsWith(BooleanSupplier stillOwner) {}

    @Override
    public CompletableFuture<Long> endOffset(Partition partition) {
        return CompletableFuture.completedFuture((long) topics.of(partition).size());
    }

    @Override
    public CompletableFuture<Long> fence(Partition partition, long other) {
        if (fencesHang || cutOffMs >= 0) {
            return new CompletableFuture<>();
        }
        topics.fenced.add(other);
        return endOffset(partition);
    }

    @Override
    public String failure() {
        return null;
    }

    @Override
    public long stalledMs() {
        return cutOffMs < 0 ? 0 : clock.nowMs() - cutOffMs;
    }
}
