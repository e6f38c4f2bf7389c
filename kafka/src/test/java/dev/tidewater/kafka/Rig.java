package dev.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;

/// One test's logs, driven from the test's thread.
final class Rig implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final Brokers brokers;
    private final List<KafkaLog> logs = new ArrayList<>();
    private final List<KafkaLog> frozen = new ArrayList<>();
    private final List<KafkaProducer<String, String>> producers = new ArrayList<>();

    Rig(Brokers brokers) {
        this.brokers = brokers;
    }

    KafkaLog open() {
        return open(brokers.config);
    }

    KafkaLog open(KafkaConfig config) {
        logs.add(KafkaLog.open(config));
        return logs.getLast();
    }

    /// Stops driving a log, as if its process were paused.
    void freeze(KafkaLog log) {
        frozen.add(log);
    }

    void thaw(KafkaLog log) {
        frozen.remove(log);
    }

    Partition partition() {
        return partitions(1).getFirst();
    }

    List<Partition> partitions(int count) {
        String name = "t-" + UUID.randomUUID();
        brokers.setup.create(List.of(new Topic(name, count, Topic.Use.SINK)), Durability.REPLICATED);
        return IntStream.range(0, count).mapToObj(i -> new Partition(name, i)).toList();
    }

    KafkaProducer<String, String> stockProducer(Map<String, Object> settings) {
        Map<String, Object> properties = brokers.config.clientProperties();
        properties.putAll(settings);
        producers.add(new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer()));
        return producers.getLast();
    }

    void await(BooleanSupplier done) {
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        while (!done.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNs)
                    .as("time past the deadline")
                    .isNegative();
            logs.stream().filter(log -> !frozen.contains(log)).forEach(log -> log.poll(0));
            LockSupport.parkNanos(200_000);
        }
    }

    void runFor(Duration duration) {
        long endNs = System.nanoTime() + duration.toNanos();
        await(() -> System.nanoTime() - endNs > 0);
    }

    /// Has the brokers forget a partition's producers once those have been silent for so long, and waits for that.
    void forgetProducers(Partition partition, Duration expiry) {
        setProducerExpiry(expiry);
        TopicPartition name = new TopicPartition(partition.topic(), partition.index());
        await(() -> AdminCalls.join(
                        brokers.admin.describeProducers(List.of(name)).partitionResult(name))
                .activeProducers()
                .isEmpty());
        setProducerExpiry(Duration.ofDays(1));
    }

    /// Returns when the first broker has the setting.
    void setProducerExpiry(Duration expiry) {
        var entry = new ConfigEntry("producer.id.expiration.ms", Long.toString(expiry.toMillis()));
        AdminCalls.join(brokers.admin
                .incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.BROKER, ""),
                        List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
                .all());
        var first = new ConfigResource(ConfigResource.Type.BROKER, "0");
        await(() -> AdminCalls.join(
                        brokers.admin.describeConfigs(List.of(first)).all())
                .get(first)
                .get(entry.name())
                .value()
                .equals(entry.value()));
    }

    long join(CompletableFuture<Long> future) {
        await(future::isDone);
        return future.join();
    }

    /// Appends, and returns whether all was acknowledged before the log failed.
    boolean tryWrite(Log log, Partition partition, String... values) {
        Appender appender = log.appender(partition);
        for (String value : values) {
            append(appender, value);
        }
        await(() -> appender.acknowledged() == appender.appended() || log.failure() != null);
        return appender.acknowledged() == appender.appended();
    }

    void write(Log log, Partition partition, String... values) {
        assertThat(tryWrite(log, partition, values)).as(log::failure).isTrue();
    }

    List<String> readAll(Log log, Partition partition, long offset) {
        long end = join(log.endOffset(partition));
        try (LogReader reader = log.read(partition, offset, Log.Isolation.COMMITTED)) {
            return readTo(reader, end);
        }
    }

    List<String> readTo(LogReader reader, long end) {
        List<String> values = new ArrayList<>();
        await(() -> {
            drain(reader, values);
            return reader.position() >= end;
        });
        return values;
    }

    static void drain(LogReader reader, List<String> values) {
        for (LogRecord record; (record = reader.peek()) != null; reader.advance()) {
            values.add(new String(record.value().toArray(), UTF_8));
        }
    }

    static void append(Appender appender, String value) {
        appender.append(new Slice(), Slice.of(value.getBytes(UTF_8)));
    }

    /// "0", "1" and so on.
    static List<String> numbers(long count) {
        return IntStream.range(0, (int) count).mapToObj(Integer::toString).toList();
    }

    @Override
    public void close() {
        logs.forEach(KafkaLog::close);
        producers.forEach(producer -> producer.close(Duration.ZERO));
    }
}
