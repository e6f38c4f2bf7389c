package dev.tidewater.tools;

import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.log.Partition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/// Kafka's own clients for one cluster, tuned for low latency at high rates. They share no code with the engine's.
public final class StockKafka implements AutoCloseable {
    /// Leaves the socket buffers to the kernel. With Kafka's sizes, acknowledgements stall for 200 ms under load.
    private static final Map<String, Object> BUFFERS = Map.of("send.buffer.bytes", -1, "receive.buffer.bytes", -1);

    private final Map<String, Object> connection;
    private final Admin admin;

    /// `connection` has the bootstrap servers and any security settings.
    public StockKafka(Map<String, ?> connection) {
        this.connection = Map.copyOf(connection);
        admin = Admin.create(this.connection);
    }

    public Admin admin() {
        return admin;
    }

    public List<Partition> partitions(String topic) {
        var description = await(admin.describeTopics(List.of(topic)).allTopicNames())
                .values()
                .iterator()
                .next();
        return IntStream.range(0, description.partitions().size())
                .mapToObj(index -> new Partition(topic, index))
                .toList();
    }

    /// Where each partition ends for a reader of committed records.
    public Map<Partition, Long> ends(List<Partition> partitions) {
        var request = partitions.stream().distinct().collect(toMap(StockKafka::inKafka, _ -> OffsetSpec.latest()));
        return await(admin.listOffsets(request, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                        .all())
                .entrySet()
                .stream()
                .collect(toMap(
                        end -> new Partition(end.getKey().topic(), end.getKey().partition()),
                        end -> end.getValue().offset()));
    }

    public long totalEnd(List<Partition> partitions) {
        return ends(partitions).values().stream().mapToLong(Long::longValue).sum();
    }

    /// Reads committed records from these offsets, and fails if the log no longer holds one of them.
    public Consumer<byte[], byte[]> consumer(Map<Partition, Long> offsets) {
        return consumer(offsets, IsolationLevel.READ_COMMITTED);
    }

    public Consumer<byte[], byte[]> consumer(Map<Partition, Long> offsets, IsolationLevel isolation) {
        Consumer<byte[], byte[]> consumer = new KafkaConsumer<>(
                settings(Map.of(
                        "isolation.level",
                        isolation.toString(),
                        "auto.offset.reset",
                        "none",
                        "allow.auto.create.topics",
                        false,
                        "enable.metrics.push",
                        false,
                        "fetch.max.wait.ms",
                        100,
                        "max.poll.records",
                        10_000)),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer());
        consumer.assign(offsets.keySet().stream().map(StockKafka::inKafka).toList());
        offsets.forEach((partition, offset) -> consumer.seek(inKafka(partition), offset));
        return consumer;
    }

    /// A broker serves one request of a connection at a time, so more in flight only queue; batches grow instead.
    /// That, and never starting again from the bootstrap addresses, also keep it from doubling a record.
    public Producer<byte[], byte[]> producer(String compression) {
        return new KafkaProducer<>(
                settings(Map.of(
                        "acks",
                        "all",
                        "enable.idempotence",
                        true,
                        "enable.metrics.push",
                        false,
                        "max.in.flight.requests.per.connection",
                        1,
                        "metadata.recovery.strategy",
                        "none",
                        "linger.ms",
                        1,
                        "batch.size",
                        256 << 10,
                        "max.request.size",
                        16 << 20,
                        "buffer.memory",
                        128L << 20,
                        "compression.type",
                        compression)),
                new ByteArraySerializer(),
                new ByteArraySerializer());
    }

    private Map<String, Object> settings(Map<String, Object> own) {
        Map<String, Object> settings = new HashMap<>(BUFFERS);
        settings.putAll(connection);
        settings.putAll(own);
        return settings;
    }

    public static TopicPartition inKafka(Partition partition) {
        return new TopicPartition(partition.topic(), partition.index());
    }

    public static <T> T await(KafkaFuture<T> future) {
        try {
            return future.toCompletionStage().toCompletableFuture().join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
