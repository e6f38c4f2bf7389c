package dev.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.utils.Utils.murmur2;
import static org.apache.kafka.common.utils.Utils.toPositive;

import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.cli.ShopHistory.Sale;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/// The Kafka of a stored job, with the shop's producer and a plain consumer of its sinks.
final class ShopTopics implements AutoCloseable {
    static final int LANES = 2;

    /// Kafka's own retention would delete records that are years old. Small indexes keep the copies small.
    private static final Map<String, String> BROKER =
            Map.of("log.initial.task.delay.ms", "" + Duration.ofDays(1).toMillis(), "log.index.size.max.bytes", "4096");

    private final int format;
    private final LocalBrokers broker;
    private final Map<String, Object> client;
    private final KafkaProducer<String, String> producer;
    private final KafkaConsumer<String, String> consumer;

    /// @param format the one that the job was created with
    ShopTopics(Path dir, int format) {
        this.format = format;
        broker = LocalBrokers.start(dir, 1, BROKER);
        client = Map.of("bootstrap.servers", broker.bootstrap());
        producer = new KafkaProducer<>(client, new StringSerializer(), new StringSerializer());
        consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", broker.bootstrap(), "fetch.max.wait.ms", 10),
                new StringDeserializer(),
                new StringDeserializer());
    }

    String bootstrap() {
        return broker.bootstrap();
    }

    /// Makes the topics that the job bridges or reads as tables.
    void createForeignTopics() throws ExecutionException, InterruptedException {
        Stream<NewTopic> bridged = Stream.of("returns", "notes").map(name -> new NewTopic(name, 3, (short) 1));
        Stream<NewTopic> tables = Stream.of("prices", "tiers")
                .map(name -> new NewTopic(name, 1, (short) 1).configs(Map.of("cleanup.policy", "compact")));
        try (Admin admin = Admin.create(client)) {
            admin.createTopics(Stream.concat(bridged, tables).toList()).all().get();
        }
        // Kafka can lose a producer's first batch to a partition whose leader is not ready (KAFKA-15591).
        Stream.of("returns", "notes", "prices", "tiers").forEach(this::read);
    }

    void sendRows(String label) throws ExecutionException, InterruptedException {
        for (Sale sale : ShopHistory.sales(0, ShopHistory.KEYS)) {
            send("prices", null, sale.item(), label + "-" + sale.item());
            send("tiers", null, sale.key(), label + "-" + sale.key());
        }
    }

    void sendSales(int from, int to) throws ExecutionException, InterruptedException {
        for (Sale sale : ShopHistory.sales(from, to)) {
            int home = toPositive(murmur2(sale.key().getBytes(UTF_8)));
            send("sales", (home + (sale.isMisplaced() ? 1 : 0)) % LANES, sale.key(), sale.json());
            if (sale.bringsReturn()) {
                send("returns", null, sale.key(), "" + sale.returnedId());
                send("notes", null, sale.key(), "" + sale.id());
            }
            if (sale.bringsRejects()) {
                send("sales", home % LANES, sale.key(), "not JSON " + sale.id());
                send("sales", 0, null, "keyless " + sale.id());
                send("returns", 0, null, "keyless return " + sale.id());
            }
        }
    }

    private void send(String topic, @Nullable Integer partition, @Nullable String key, String value)
            throws ExecutionException, InterruptedException {
        producer.send(new ProducerRecord<>(topic, partition, key, value)).get();
    }

    /// Each sink's values by key, in the form that [ShopHistory#outputs] has.
    Map<String, Map<String, List<String>>> outputs() {
        Map<String, Map<String, List<String>>> sinks = new TreeMap<>();
        for (String sink : ShopHistory.outputs(format, ShopHistory.END).keySet()) {
            sinks.put(sink, ShopHistory.comparable(sink, read(sink)));
        }
        return sinks;
    }

    Map<String, List<String>> read(String topic) {
        List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                .map(each -> new TopicPartition(topic, each.partition()))
                .toList();
        consumer.assign(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0));
        Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
        Map<String, List<String>> values = new TreeMap<>();
        while (ends.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
            for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(50))) {
                values.computeIfAbsent(Objects.requireNonNullElse(record.key(), ""), _ -> new ArrayList<>())
                        .add(record.value());
            }
        }
        return values;
    }

    @Override
    public void close() {
        try (broker;
                consumer) {
            producer.close();
        }
    }
}
