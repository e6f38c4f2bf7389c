import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/// BROKER history VEHICLES   makes the topics, with ten trips of 20 pings for each vehicle, six hours apart
/// BROKER grow               adds a partition to each topic and to a sink
/// BROKER live COUNT         sends a row and, 2 ms later, a ping that needs it; then prints how long the lookups took
public class Rides {
    static final long YEAR_2099_MS = 4_070_908_800_000L;

    public static void main(String[] args) throws Exception {
        Map<String, Object> kafka = Map.of("bootstrap.servers", args[0]);
        try (Admin admin = Admin.create(kafka);
                var producer = new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer())) {
            switch (args[1]) {
                case "history" -> {
                    // Kafka 4 otherwise refuses a record dated 2099, and the rest of its batch with it.
                    var drivers = new NewTopic("drivers", 3, (short) 1)
                            .configs(Map.of("message.timestamp.after.max.ms", "" + Long.MAX_VALUE));
                    admin.createTopics(List.of(drivers, new NewTopic("pings", 4, (short) 1)))
                            .all()
                            .get();
                    history(producer, Integer.parseInt(args[2]));
                }
                case "grow" -> admin.createPartitions(Map.of(
                                "drivers", NewPartitions.increaseTo(4),
                                "pings", NewPartitions.increaseTo(5),
                                "trips", NewPartitions.increaseTo(3)))
                        .all()
                        .get();
                default -> live(kafka, producer, Integer.parseInt(args[2]));
            }
        }
    }

    /// The last partition of the pings stays empty, and one row in each trip is dated 2099.
    static void history(KafkaProducer<String, String> producer, int vehicles) {
        long startMs = System.currentTimeMillis() - Duration.ofDays(3).toMillis();
        for (int trip = 0; trip < 10; trip++) {
            long tripMs = startMs + Duration.ofHours(6L * trip).toMillis();
            producer.send(new ProducerRecord<>("drivers", null, YEAR_2099_MS, "nobody", "none"));
            for (int ping = 0; ping < 20; ping++) {
                for (int vehicle = 0; vehicle < vehicles; vehicle++) {
                    long atMs = tripMs + ping * 60_000L + 59_000L * vehicle / vehicles;
                    if (ping == 0) {
                        producer.send(new ProducerRecord<>("drivers", null, atMs - 1, "v" + vehicle, "d" + trip));
                    }
                    producer.send(new ProducerRecord<>("pings", vehicle % 3, atMs, "v" + vehicle, "d" + trip));
                }
            }
        }
    }

    static void live(Map<String, Object> kafka, KafkaProducer<String, String> producer, int count) throws Exception {
        try (var consumer = new KafkaConsumer<>(kafka, new StringDeserializer(), new StringDeserializer())) {
            var lookups = consumer.partitionsFor("lookups").stream()
                    .map(each -> new TopicPartition("lookups", each.partition()))
                    .toList();
            consumer.assign(lookups);
            consumer.seekToEnd(lookups);
            lookups.forEach(consumer::position);
            producer.send(new ProducerRecord<>("drivers", "nobody", "none")).get();
            producer.partitionsFor("pings");
            Map<String, Long> sentMs = new HashMap<>();
            for (int i = 0; i < count; i++) {
                String vehicle = UUID.randomUUID().toString();
                producer.send(new ProducerRecord<>("drivers", vehicle, "live"));
                Thread.sleep(2);
                sentMs.put(vehicle, System.currentTimeMillis());
                producer.send(new ProducerRecord<>("pings", vehicle, "live"));
                Thread.sleep(8);
            }
            List<Long> tookMs = new ArrayList<>();
            int wrong = 0;
            for (long untilMs = System.currentTimeMillis() + 60_000;
                    tookMs.size() < count && System.currentTimeMillis() < untilMs; ) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    if (sentMs.containsKey(record.key())) {
                        tookMs.add(record.timestamp() - sentMs.get(record.key()));
                        wrong += record.value().equals("wrong") ? 1 : 0;
                    }
                }
            }
            tookMs.sort(null);
            System.out.printf(
                    "live: %d of %d looked up, %d wrong, median %d ms%n",
                    tookMs.size(), count, wrong, tookMs.get(tookMs.size() / 2));
        }
    }
}
