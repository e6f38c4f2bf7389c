package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/// A value that is decided once, such as a job's specification. It is the first record of a topic of its own, so
/// processes that propose different values at the same time all learn the same one. Every method blocks.
public final class WriteOnceRecord {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Topics topics;
    private final Partition partition;

    public WriteOnceRecord(Topics topics, String topic) {
        this.topics = topics;
        this.partition = new Partition(topic, 0);
    }

    /// The value, if one is known to have been decided. Only [#propose] settles whether one has.
    public Optional<byte[]> read() {
        return readAll(Log::endOffset).stream().findFirst();
    }

    /// The value and all that was proposed or appended after it.
    ///
    /// @param howFar [Log#provenEnd] misses none, but waits while a replica is silent
    public List<byte[]> readAll(BiFunction<Log, Partition, CompletableFuture<Long>> howFar) {
        List<byte[]> values = new ArrayList<>();
        if (topics.exists(partition.topic())) {
            try (BlockingLog log = new BlockingLog(topics)) {
                log.read(
                        partition,
                        0,
                        log.end(partition, howFar),
                        record -> values.add(
                                record.value().isNull()
                                        ? new byte[0]
                                        : record.value().toArray()));
            }
        }
        return values;
    }

    /// Appends a record that changes nothing here. A caller may take it for an amendment.
    public void append(byte[] value) {
        try (BlockingLog log = new BlockingLog(topics)) {
            log.append(partition, value);
        }
    }

    /// Returns the decided value, which is `value` unless another came first.
    public byte[] propose(byte[] value) {
        createTopic();
        append(value);
        try (KafkaLog log = open()) {
            return first(log);
        }
    }

    /// Makes its topic, unless that exists.
    public void createTopic() {
        new TopicSetup(topics)
                .create(
                        List.of(new Topic(partition.topic(), 1, Topic.Use.LEDGER)),
                        Durability.SYNCED,
                        Durability.REPLICATED);
    }

    /// Nobody fences this writer, so it needs no transactional id.
    private KafkaLog open() {
        return KafkaLog.open(topics.config().withFencing(Fencing.MARKER));
    }

    private byte[] first(KafkaLog log) {
        try (LogReader reader = log.read(partition, 0, Log.Isolation.REPLICATED)) {
            log.await("the first record of " + partition, TIMEOUT, () -> reader.peek() != null);
            return requireNonNull(reader.peek()).value().toArray();
        }
    }
}
