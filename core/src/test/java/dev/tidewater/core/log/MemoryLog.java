package dev.tidewater.core.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Headers;
import dev.tidewater.core.base.Clock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/// One producer's view of a log that acknowledges at once, unless that producer is cut off.
public final class MemoryLog implements Log {
    public record Stored(
            long offset,
            long timestampMs,
            Slice key,
            Slice value,
            Map<ByteBuffer, Slice> named,
            boolean isStampedByBroker)
            implements LogRecord {
        public Stored(long offset, long timestampMs, Slice key, Slice value, Map<ByteBuffer, Slice> headers) {
            this(offset, timestampMs, key, value, headers, true);
        }

        @Override
        public Slice header(byte[] name) {
            return named.get(ByteBuffer.wrap(name));
        }

        @Override
        public Headers headers() {
            Headers.Builder all = new Headers.Builder();
            named.forEach(
                    (name, content) -> all.add(UTF_8.decode(name.duplicate()).toString(), content.toArray()));
            return all.build();
        }
    }

    /// What all producers share.
    public static final class Topics {
        public final Map<Partition, List<Stored>> partitions = new HashMap<>();
        public final List<Long> fenced = new ArrayList<>();
        /// Where each partition that has been trimmed starts.
        public final Map<Partition, Long> starts = new HashMap<>();

        public List<Stored> of(Partition partition) {
            return partitions.computeIfAbsent(partition, _ -> new ArrayList<>());
        }
    }

    private final Topics topics;
    private final long producerId;
    private final Clock clock;
    private final List<Runnable> held = new ArrayList<>();
    private final Map<Partition, Appender> appenders = new HashMap<>();
    private long cutOffMs = -1;
    /// It only keeps them, for a test to ask.
    public final Map<Partition, LongPredicate> gates = new HashMap<>();

    public boolean fencesHang;
    public boolean knowsClock = true;
    public long clockOffsetMs;
    /// Whether only one broker has stamped its appends so far.
    public boolean knowsOneBroker;
    /// What it is to have found lost.
    public final List<Sighting> losses = new ArrayList<>();

    public long throttledMs;
    public long partitionsAgeMs;
    public Map<Partition, Long> withheldMs = Map.of();
    public List<String> silentFollowers = List.of();
    public List<DeadReplica> awaitedDead = List.of();
    /// One for each reader that has been opened.
    public final List<Partition> reads = new ArrayList<>();

    /// For some partitions, the offset from which records are in the leader's log but cannot be fetched.
    public final Map<Partition, Integer> hidden = new HashMap<>();
    /// Questions about these partitions' ends wait for [#elect].
    public final Set<Partition> leaderless = new HashSet<>();

    /// Where these partitions end for a deposed leader, which answers until an end has to be proved.
    public final Map<Partition, Integer> deposed = new HashMap<>();

    private final List<Runnable> questions = new ArrayList<>();

    public MemoryLog(Topics topics, long producerId, Clock clock) {
        this.topics = topics;
        this.producerId = producerId;
        this.clock = clock;
    }

    public void cutOff() {
        cutOffMs = clock.nowMs();
    }

    public void hideFromNow(Partition partition) {
        hidden.put(partition, topics.of(partition).size());
    }

    public void elect() {
        leaderless.clear();
        questions.forEach(Runnable::run);
        questions.clear();
    }

    public void heal() {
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
        reads.add(partition);
        List<Stored> records = topics.of(partition);
        return new LogReader() {
            private int next = (int) offset;

            @Override
            public LogRecord peek() {
                long start = topics.starts.getOrDefault(partition, 0L);
                if (next < start) {
                    throw new TrimmedException(partition + " starts at " + start, start);
                }
                return cutOffMs >= 0 || atEnd() || next >= hidden.getOrDefault(partition, Integer.MAX_VALUE)
                        ? null
                        : records.get(next);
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
                return next >= deposed.getOrDefault(partition, records.size());
            }

            @Override
            public void preview(int limit, Consumer<LogRecord> visitor) {
                int end = Math.min(records.size(), hidden.getOrDefault(partition, Integer.MAX_VALUE));
                records.subList(Math.min(next, end), end).stream().limit(limit).forEach(visitor);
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
                Slice keyCopy = copy(key);
                Slice valueCopy = copy(value);
                Map<ByteBuffer, Slice> headerCopies = new HashMap<>();
                for (Header header : headers) {
                    headerCopies.put(ByteBuffer.wrap(header.name()), copy(header.value()));
                }
                appended++;
                held.add(() -> {
                    List<Stored> records = topics.of(partition);
                    records.add(new Stored(records.size(), clock.wallMs(), keyCopy, valueCopy, headerCopies));
                    acknowledged++;
                });
                if (cutOffMs < 0) {
                    heal();
                }
            }

            @Override
            public void gate(LongPredicate allows) {
                gates.put(partition, allows);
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

    private static Slice copy(Slice bytes) {
        return bytes.isNull() ? new Slice() : Slice.of(bytes.toArray());
    }

    @Override
    public long partitionsAgeMs(String topic) {
        return partitionsAgeMs;
    }

    @Override
    public int partitions(String topic) {
        return (int) topics.partitions.keySet().stream()
                .filter(each -> each.topic().equals(topic))
                .count();
    }

    @Override
    public CompletableFuture<Long> endOffset(Partition partition) {
        return answer(
                partition,
                () -> deposed.getOrDefault(
                        partition,
                        hidden.getOrDefault(partition, topics.of(partition).size())));
    }

    @Override
    public CompletableFuture<Long> provenEnd(Partition partition) {
        deposed.remove(partition);
        return endOffset(partition);
    }

    @Override
    public CompletableFuture<Long> leadersEnd(Partition partition) {
        deposed.remove(partition);
        return answer(partition, topics.of(partition)::size);
    }

    private CompletableFuture<Long> answer(Partition partition, LongSupplier end) {
        CompletableFuture<Long> answer = new CompletableFuture<>();
        if (leaderless.contains(partition)) {
            questions.add(() -> answer.complete(end.getAsLong()));
        } else {
            answer.complete(end.getAsLong());
        }
        return answer;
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
    public long clockOffsetMs() {
        return clockOffsetMs;
    }

    @Override
    public Map<Integer, Long> clockOffsetsMs() {
        return knowsOneBroker ? Map.of(0, clockOffsetMs) : Map.of(0, clockOffsetMs, 1, clockOffsetMs, 2, clockOffsetMs);
    }

    @Override
    public Landmarks landmarks() {
        return new Landmarks() {
            @Override
            public CompletableFuture<Optional<Landmark>> at(Partition partition, long offset) {
                return NONE.at(partition, offset);
            }

            @Override
            public CompletableFuture<Boolean> isLost(Sighting sighting) {
                return NONE.isLost(sighting);
            }

            @Override
            public List<Sighting> losses() {
                return losses;
            }
        };
    }

    @Override
    public boolean knowsClock() {
        return knowsClock;
    }

    @Override
    public String failure() {
        return null;
    }

    @Override
    public Map<Partition, Long> withheldMs() {
        return withheldMs;
    }

    @Override
    public List<DeadReplica> awaitedDead() {
        return awaitedDead;
    }

    @Override
    public List<String> silentFollowers() {
        return silentFollowers;
    }

    @Override
    public long throttledMs() {
        return throttledMs;
    }

    @Override
    public long stalledMs() {
        return cutOffMs < 0 ? 0 : clock.nowMs() - cutOffMs;
    }
}
