import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/// Feeds [Diaries] and checks its answers, with Kafka's own clients and none of Tidewater's code.
public final class Client {
    /// `BOOTSTRAP fill PREFIX KEYS NOTES`, `BOOTSTRAP live KEYS STOP_FILE` or `BOOTSTRAP check TIME_MS KEY_FILE`.
    public static void main(String[] args) throws Exception {
        Map<String, Object> kafka = Map.of("bootstrap.servers", args[0], "linger.ms", args[1].equals("fill") ? 50 : 0);
        if (args[1].equals("check")) {
            check(kafka, Long.parseLong(args[2]), new HashSet<>(Files.readAllLines(Path.of(args[3]))));
            return;
        }
        try (var producer = new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer())) {
            if (args[1].equals("fill")) {
                for (int note = 0; note < Integer.parseInt(args[4]); note++) {
                    for (int key = 0; key < Integer.parseInt(args[3]); key++) {
                        String name = args[2] + key;
                        producer.send(new ProducerRecord<>("notes", name, (note == 0 ? "first " : "later ") + name + " " + "x".repeat(80)));
                    }
                }
                return;
            }
            Random random = new Random();
            for (; !Files.exists(Path.of(args[3])); Thread.sleep(5)) {
                producer.send(new ProducerRecord<>("notes", "k" + random.nextInt(Integer.parseInt(args[2])), "live"));
            }
        }
    }

    /// Within 15 s of the erasure, a count is the key's last plus one, or 1 if the key was erased in between.
    private static void check(Map<String, Object> kafka, long erasedMs, Set<String> erased) {
        record Answer(long count, long timeMs) {}
        Map<String, Answer> last = new HashMap<>();
        TreeMap<Long, Long> slowestMs = new TreeMap<>();
        long checked = 0, begunAgain = 0, wrong = 0;
        try (var consumer = new KafkaConsumer<>(kafka, new StringDeserializer(), new StringDeserializer())) {
            var partitions = consumer.partitionsFor("counts").stream().map(each -> new TopicPartition("counts", each.partition())).toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            var ends = consumer.endOffsets(partitions);
            while (partitions.stream().anyMatch(each -> consumer.position(each) < ends.get(each))) {
                for (var record : consumer.poll(Duration.ofSeconds(1))) {
                    String[] fields = record.value().split(" ");
                    Answer now = new Answer(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
                    if (Math.abs(now.timeMs - erasedMs) > 15_000) {
                        continue;
                    }
                    Answer before = last.put(record.key(), now);
                    boolean isNew = erased.contains(record.key()) && now.timeMs >= erasedMs && (before == null || before.timeMs < erasedMs);
                    if (isNew || before != null) {
                        checked++;
                        begunAgain += isNew ? 1 : 0;
                        wrong += now.count == (isNew ? 1 : before.count + 1) ? 0 : 1;
                    }
                    slowestMs.merge(Math.floorDiv(now.timeMs - erasedMs, 1000), record.timestamp() - now.timeMs, Math::max);
                }
            }
        }
        System.out.printf("%d answers checked, %d keys began again, %d wrong%nslowest answer in ms, by second from the erasure: %s%n",
                checked, begunAgain, wrong, slowestMs.subMap(-10L, 8L));
    }
}
