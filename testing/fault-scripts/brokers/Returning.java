import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.StringSerializer;

/// Usage: Returning BOOTSTRAP FOLDER. Java's producers for the script `returning`, which describes them.
/// With `trim` for a folder, it deletes all records of their topic instead.
public class Returning {
    static final AtomicInteger PRODUCERS = new AtomicInteger();

    public static void main(String[] args) throws Exception {
        if (args[1].equals("trim")) {
            try (var admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
                for (int i = 0; i < 6; i++) admin.deleteRecords(Map.of(new TopicPartition("back", i), RecordsToDelete.beforeOffset(-1))).all().get();
            }
            return;
        }
        for (int thread = 0; thread < 12; thread++) {
            var random = new Random(thread);
            String id = thread % 4 == 0 ? "java-" + thread : null;
            Thread.ofPlatform().start(() -> {
                while (true) {
                    try {
                        live(args[0], Path.of(args[1], "hold"), id, random);
                    } catch (KafkaException | IllegalStateException | InterruptedException e) {
                        System.out.println("fatal java " + e.getClass().getSimpleName());
                    }
                }
            });
        }
    }

    static void live(String bootstrap, Path hold, String id, Random random) throws InterruptedException {
        var settings = new HashMap<String, Object>(Map.of("bootstrap.servers", bootstrap, "batch.size", 0, "linger.ms", 0,
                "request.timeout.ms", 3000, "delivery.timeout.ms", 15000, "metadata.max.age.ms", 500, "max.block.ms", 15000));
        if (id != null) settings.putAll(Map.of("transactional.id", id, "transaction.timeout.ms", 15000));
        String name = (id == null ? "java-" : "javatx-") + PRODUCERS.getAndIncrement();
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        try {
            if (id != null) producer.initTransactions();
            for (int burst = 0, bursts = random.nextBoolean() ? 2 : 12; burst < bursts; burst++) {
                while (Files.exists(hold)) Thread.sleep(100);
                if (id != null) producer.beginTransaction();
                var values = new ArrayList<String>();
                for (int i = 0, first = random.nextInt(6); i < 12; i++) {
                    String value = name + ":" + (burst * 12 + i);
                    values.add(value);
                    producer.send(new ProducerRecord<>("back", (first + i % 3) % 6, "k".repeat(200), value), (_, error) -> {
                        if (error != null) System.out.println("failed java " + error.getClass().getSimpleName());
                        else if (id == null) System.out.println("confirmed " + value);
                    });
                    Thread.sleep(random.nextInt(60));
                }
                producer.flush();
                if (id != null) {
                    boolean commits = random.nextInt(3) > 0;
                    if (commits) producer.commitTransaction();
                    else producer.abortTransaction();
                    values.forEach(value -> System.out.println((commits ? "confirmed " : "aborted ") + value));
                }
                Thread.sleep(random.nextInt(6) == 0 ? 24_000 : 500);
            }
        } finally {
            producer.close(Duration.ZERO);
        }
    }
}
