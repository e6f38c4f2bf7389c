import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/// New producers each send a record that the broker refuses for good, and eight more behind it.
public class Refused {
    public static void main(String[] args) throws Exception {
        for (int turn = 0; turn < 60; turn++) {
            Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "batch.size", 0, "linger.ms", 0,
                    "request.timeout.ms", 10_000, "delivery.timeout.ms", 15_000);
            try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
                Map<String, Future<RecordMetadata>> sent = new LinkedHashMap<>();
                // In every other turn, the log knows the producer before the refusal.
                for (int i = -(turn % 2); i < 9; i++) {
                    String value = "java-" + turn + ":" + i;
                    sent.put(value, producer.send(new ProducerRecord<>(args[1], i == 0 ? "x".repeat(5000) : "k".repeat(200), value)));
                }
                for (var each : sent.entrySet()) {
                    try {
                        each.getValue().get();
                        System.out.println("confirmed " + each.getKey());
                    } catch (ExecutionException e) {
                        System.out.println("failed " + each.getKey() + " " + e.getCause().getClass().getSimpleName());
                    }
                }
                producer.metrics().forEach((name, metric) -> {
                    if (name.name().equals("record-retry-total") && name.group().equals("producer-metrics")) {
                        System.out.println("retried " + metric.metricValue());
                    }
                });
            }
        }
    }
}
