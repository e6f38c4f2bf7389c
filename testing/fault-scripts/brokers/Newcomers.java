import java.util.*;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/// Keeps starting producers with Kafka's defaults, but for short time-outs and tiny batches. Each begins on one partition after another.
/// Usage: Newcomers BOOTSTRAP TOPIC PARTITIONS. It prints each record's fate.
public class Newcomers {
    public static void main(String[] args) {
        AtomicInteger count = new AtomicInteger();
        for (int thread = 0; thread < 8; thread++) {
            Thread.ofPlatform().start(() -> {
                while (true) live(args, count.getAndIncrement());
            });
        }
    }

    static void live(String[] args, int number) {
        Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "batch.size", 0, "linger.ms", 0, "request.timeout.ms", 3000, "metadata.max.age.ms", 500);
        int partitions = Integer.parseInt(args[2]);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (int step = 0; step < partitions + 12; step++) {
                for (int partition = Math.max(0, step - 12); partition <= Math.min(step, partitions - 1); partition += 3) {
                    String value = "java-" + number + ":" + partition + ":" + step;
                    producer.send(new ProducerRecord<>(args[1], partition, "k".repeat(200), value), (_, error) ->
                            System.out.println(error == null ? "confirmed " + value : "failed " + error.getClass().getSimpleName()));
                }
                java.util.concurrent.locks.LockSupport.parkNanos(250_000_000);
            }
        }
    }
}
