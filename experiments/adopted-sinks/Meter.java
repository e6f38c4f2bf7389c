import java.nio.ByteBuffer;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Meter BOOTSTRAP RATE SECONDS WORKER_PID...: sends records of 100 bytes, and times the second half of their answers. */
public class Meter {
    static final int KEYS = 100_000;

    public static void main(String[] a) throws Exception {
        int rate = Integer.parseInt(a[1]), total = rate * Integer.parseInt(a[2]);
        List<String> pids = List.of(a).subList(3, a.length);
        Map<String, Object> settings = Map.of("bootstrap.servers", a[0], "linger.ms", 1, "batch.size", 200_000, "max.poll.records", 10_000);
        var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.assign(consumer.partitionsFor("out").stream().map(p -> new TopicPartition("out", p.partition())).toList());
        consumer.assignment().forEach(p -> consumer.seek(p, 0));
        var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        long startNs = System.nanoTime() + 500_000_000;
        Thread.ofPlatform().daemon().start(() -> {
            for (int i = 0; i < total; i++) {
                LockSupport.parkNanos(startNs + i * 1_000_000_000L / rate - System.nanoTime());
                producer.send(new ProducerRecord<>("in", ("k" + i % KEYS).getBytes(), ByteBuffer.allocate(100).putInt(i).array()));
            }
        });
        long[] waitsNs = new long[total];
        long[] before = null;
        for (int count = 0; count < total; ) {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
                int i = ByteBuffer.wrap(record.value()).getInt();
                if (waitsNs[i] != 0 || (i >= KEYS && waitsNs[i - KEYS] == 0)) {
                    throw new AssertionError("record " + i + " is repeated or out of order");
                }
                waitsNs[i] = System.nanoTime() - startNs - i * 1_000_000_000L / rate;
                if (++count == total / 2) {
                    before = cpuNs(pids);
                }
            }
        }
        long[] after = cpuNs(pids), timed = Arrays.stream(waitsNs).skip(total / 2).sorted().toArray();
        System.out.printf("p50 %.1f ms, p99 %.1f ms; a record takes writers %.2f us, copiers %.2f us%n", timed[timed.length / 2] / 1e6,
                timed[timed.length / 100 * 99] / 1e6, (after[0] - before[0]) / 1e3 / timed.length, (after[1] - before[1]) / 1e3 / timed.length);
        System.exit(0);
    }

    /** Of the writers' and of the copiers' threads. */
    static long[] cpuNs(List<String> pids) throws Exception {
        long[] sums = new long[2];
        for (String pid : pids) {
            try (var tasks = Files.newDirectoryStream(Path.of("/proc", pid, "task"))) {
                for (Path task : tasks) {
                    try {
                        String stat = Files.readString(task.resolve("stat"));
                        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
                        long ns = (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) * 10_000_000;
                        sums[0] += stat.contains("(writer-") ? ns : 0;
                        sums[1] += stat.contains("(copy-") ? ns : 0;
                    } catch (java.io.IOException ended) {
                        // Those threads last.
                    }
                }
            }
        }
        return sums;
    }
}
