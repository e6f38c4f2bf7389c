package dev.tidewater.core.coordinator;

import dev.tidewater.core.log.*;
import dev.tidewater.core.wire.OutputPosition;
import java.lang.foreign.*;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;

/// One thread's view of a log in native memory. Appends land and fetches return on a beat of 2 ms. Sinks keep nothing.
final class SharedLog implements Log {
    private static final long BEAT_NS = 2_000_000;
    private static final Map<Partition, Stored> PARTITIONS = new ConcurrentHashMap<>();
    /// By topic. Each hears the logical time of every record.
    static final Map<String, LongConsumer> SINKS = new HashMap<>();

    private record Batch(long first, long stampMs, MemorySegment bytes) {}

    private static final class Stored {
        final ConcurrentSkipListMap<Long, Batch> batches = new ConcurrentSkipListMap<>();
        volatile long end;

        synchronized void add(ByteBuffer records, int count) {
            if (records.position() > 0) {
                MemorySegment bytes = Arena.global().allocate(records.position()).copyFrom(MemorySegment.ofBuffer(records.flip()));
                batches.put(end, new Batch(end, System.currentTimeMillis(), bytes));
            }
            end += count;
        }
    }

    private final long id;
    private final Map<Partition, Writing> appenders = new HashMap<>();
    private long beat;

    SharedLog(long id) { this.id = id; }

    private static Stored stored(Partition partition) { return PARTITIONS.computeIfAbsent(partition, _ -> new Stored()); }

    void poll(boolean mayWait) {
        if (mayWait && System.nanoTime() / BEAT_NS == beat) java.util.concurrent.locks.LockSupport.parkNanos(BEAT_NS - System.nanoTime() % BEAT_NS);
        if (System.nanoTime() / BEAT_NS > beat) {
            beat = System.nanoTime() / BEAT_NS;
            appenders.values().forEach(Writing::flush);
        }
    }

    private static final class Writing implements Appender {
        final Stored stored;
        final LongConsumer sink;
        ByteBuffer open = ByteBuffer.allocate(1 << 12);
        long[] timesMs = new long[16];
        long appended, acknowledged;

        Writing(Partition partition) {
            stored = stored(partition);
            sink = SINKS.get(partition.topic());
        }

        public void append(Slice key, Slice value, Header... headers) {
            int index = (int) (appended++ - acknowledged);
            if (sink != null) {
                if (index == timesMs.length) timesMs = Arrays.copyOf(timesMs, 2 * index);
                timesMs[index] = OutputPosition.read(headers[headers.length - 1].value()).timeMs();
                return;
            }
            put(key);
            put(value);
            put(headers.length == 0 ? new Slice() : Slice.of(headers[0].name()));
            put(headers.length == 0 ? new Slice() : headers[0].value());
        }

        private void put(Slice bytes) {
            if (open.remaining() < bytes.length() + 8) open = ByteBuffer.allocate(2 * open.capacity() + bytes.length()).put(open.flip());
            open.putInt(bytes.length());
            if (bytes.length() > 0) open.put(bytes.array(), bytes.offset(), bytes.length());
        }

        void flush() {
            int count = (int) (appended - acknowledged);
            if (count == 0) return;
            for (int i = 0; sink != null && i < count; i++) sink.accept(timesMs[i]);
            stored.add(open, count);
            open.clear();
            acknowledged = appended;
        }

        public long appended() { return appended; }
        public long acknowledged() { return acknowledged; }
        public long backlogBytes() { return open.position(); }
    }

    private static final class Parsed implements LogRecord {
        final Slice key = new Slice(), value = new Slice(), name = new Slice(), header = new Slice();
        long offset, stampMs;

        /// Returns where the next record begins.
        int parse(ByteBuffer batch, int at) {
            return take(header, batch, take(name, batch, take(value, batch, take(key, batch, at))));
        }

        private static int take(Slice into, ByteBuffer batch, int at) {
            into.set(batch.array(), at + 4, batch.getInt(at));
            return at + 4 + Math.max(0, into.length());
        }

        public long offset() { return offset; }
        public long timestampMs() { return stampMs; }
        public dev.tidewater.api.Headers headers() { throw new UnsupportedOperationException(); }
        public Slice key() { return key; }
        public Slice value() { return value; }
        public Slice header(byte[] wanted) {
            return name.length() > 0 && Arrays.equals(name.array(), name.offset(), name.offset() + name.length(), wanted, 0, wanted.length) ? header : null;
        }
    }

    public LogReader read(Partition partition, long offset, Isolation isolation) {
        Stored stored = stored(partition);
        return new LogReader() {
            final Parsed record = new Parsed();
            ByteBuffer batch = ByteBuffer.allocate(0);
            int at, next = -1;
            long position = offset, end = -1, fetchedBeat, beatsApart = 1;

            public LogRecord peek() {
                if (next >= 0) return record;
                if (position >= end && beat - fetchedBeat >= beatsApart) {
                    fetchedBeat = beat;
                    end = stored.end;
                }
                if (SINKS.containsKey(partition.topic())) position = Math.max(position, end); // Their records are not kept.
                if (position >= end) return null;
                if (at == batch.capacity()) {
                    Batch found = stored.batches.floorEntry(position).getValue();
                    batch = ByteBuffer.wrap(found.bytes().toArray(ValueLayout.JAVA_BYTE));
                    record.stampMs = found.stampMs();
                    at = 0;
                    for (long skipped = found.first(); skipped < position; skipped++) at = record.parse(batch, at);
                }
                record.offset = position;
                next = record.parse(batch, at);
                return record;
            }

            public void advance() {
                peek();
                at = next;
                next = -1;
                position++;
            }

            public void preview(int limit, Consumer<LogRecord> visitor) {
                if (peek() == null) return;
                for (int i = 0, ahead = at; i < limit && ahead < batch.capacity(); i++) {
                    record.offset = position + i;
                    ahead = record.parse(batch, ahead);
                    visitor.accept(record);
                }
                next = -1;
            }

            public long position() { return position; }
            public boolean atEnd() { return end >= 0 && position >= end; }
            public void gather(long intervalMs) { beatsApart = Math.max(1, intervalMs * 1_000_000 / BEAT_NS); }
            public void close() {}
        };
    }

    public Appender appender(Partition partition) { return appenders.computeIfAbsent(partition, Writing::new); }
    public CompletableFuture<Long> endOffset(Partition partition) { return CompletableFuture.completedFuture(stored(partition).end); }
    public CompletableFuture<Long> fence(Partition partition, long producerId) { throw new IllegalStateException("a writer was evicted"); }
    public long producerId() { return id; }
    public int partitions(String topic) { return 4; }
    public String failure() { return null; }
    public long stalledMs() { return 0; }
}
