import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;

/// The services around the job: a producer and a consumer that know nothing of the cut-over, and use only Kafka's own
/// clients. Each answer must be the next that the producer expects for its account, with its payment's timestamp and in
/// its key's partition.
///
/// Its arguments are Kafka's address and a folder. It keeps its count of answers in the file `answers` there, and
/// stops sending once the folder has a file named `enough`.
public class Clients {
    private static final int ACCOUNTS = 5_000;
    private static final int PAYMENTS_A_SECOND = 2_000;
    private static final int OUTPUT_PARTITIONS = 12;

    /// For so long after the last answer, it waits for missing and for surplus ones.
    private static final long PATIENCE_MS = 60_000;

    private static final long QUIET_MS = 8_000;

    record Answer(String value, long timestampMs) {}

    private final Map<String, Queue<Answer>> expected = new ConcurrentHashMap<>();
    private final AtomicLong sent = new AtomicLong();
    private long answers;
    private long fromTidewater;
    private long longestWaitMs;

    void main(String[] args) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> fail(failure.toString()));
        Path folder = Path.of(args[1]);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            admin.createTopics(List.of(new NewTopic("payments", 6, (short) 1), new NewTopic("balances", OUTPUT_PARTITIONS, (short) 1)))
                    .all()
                    .get();
            Thread producer = Thread.ofPlatform().start(() -> produce(args[0], folder));
            consume(args[0], folder, producer);
            long committed = admin.listConsumerGroupOffsets("tidewater.bank").partitionsToOffsetAndMetadata().get().values().stream()
                    .mapToLong(offset -> offset.offset())
                    .sum();
            if (answers != sent.get() || committed != sent.get() || fromTidewater == 0 || fromTidewater == answers) {
                fail("%d payments had %d answers, %d of them from Tidewater, whose group has passed %d"
                        .formatted(sent.get(), answers, fromTidewater, committed));
            }
        }
        System.out.printf(
                "PASSED: each of %,d payments counted once, %,d by Flink and %,d by Tidewater. The longest wait was %.1f s.%n",
                answers, answers - fromTidewater, fromTidewater, longestWaitMs / 1e3);
    }

    private void produce(String kafka, Path folder) {
        long[] counts = new long[ACCOUNTS];
        long[] balances = new long[ACCOUNTS];
        Random random = new Random();
        Map<String, Object> settings = Map.of("bootstrap.servers", kafka, "max.in.flight.requests.per.connection", 1);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            long startMs = System.currentTimeMillis();
            while (!Files.exists(folder.resolve("enough"))) {
                long nowMs = System.currentTimeMillis();
                for (; sent.get() < (nowMs - startMs) * PAYMENTS_A_SECOND / 1_000; sent.incrementAndGet()) {
                    int account = random.nextInt(1 + random.nextInt(ACCOUNTS));
                    int cents = random.nextInt(-5_000, 10_000);
                    balances[account] += cents;
                    expected.computeIfAbsent("a" + account, _ -> new ConcurrentLinkedQueue<>())
                            .add(new Answer(++counts[account] + " " + balances[account], nowMs));
                    producer.send(new ProducerRecord<>("payments", null, nowMs, "a" + account, "" + cents), (_, failure) -> {
                        if (failure != null) {
                            fail("a payment could not be sent: " + failure);
                        }
                    });
                }
                Utils.sleep(5);
            }
        }
    }

    private void consume(String kafka, Path folder, Thread producer) throws Exception {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", kafka,
                "group.id", "statements",
                "auto.offset.reset", "earliest",
                "isolation.level", "read_committed");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of("balances"));
            long heardMs = System.currentTimeMillis();
            while (producer.isAlive() || System.currentTimeMillis() - heardMs < (answers < sent.get() ? PATIENCE_MS : QUIET_MS)) {
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
                    check(record);
                    heardMs = System.currentTimeMillis();
                }
                Files.writeString(folder.resolve("answers"), answers + "\n");
            }
        }
    }

    private void check(ConsumerRecord<String, String> record) {
        Answer due = expected.getOrDefault(record.key(), new ConcurrentLinkedQueue<>()).poll();
        Answer found = new Answer(record.value(), record.timestamp());
        if (!found.equals(due)) {
            fail("the account %s got %s, and should have got %s".formatted(record.key(), found, due));
        }
        if (record.partition() != Utils.toPositive(Utils.murmur2(record.key().getBytes(UTF_8))) % OUTPUT_PARTITIONS) {
            fail("the account %s has moved to partition %d".formatted(record.key(), record.partition()));
        }
        answers++;
        fromTidewater += record.headers().lastHeader("tidewater.staged") == null ? 0 : 1;
        longestWaitMs = Math.max(longestWaitMs, System.currentTimeMillis() - record.timestamp());
    }

    private static void fail(String why) {
        System.out.println("FAILED: " + why);
        Runtime.getRuntime().halt(1);
    }
}
