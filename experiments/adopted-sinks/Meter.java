import java.nio.ByteBuffer;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/**
 * Meter BOOTSTRAP RATE SECONDS PID...: sends records of 100 bytes, and times the second half of their answers. It then splits
 * their mean wait by the brokers' stamps in each topic on the way. The processes are the workers and the brokers.
 */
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
        double startMs = System.currentTimeMillis() + 0.5 + (startNs - System.nanoTime()) / 1e6;
        Thread.ofPlatform().daemon().start(() -> {
            for (int i = 0; i < total; i++) {
                LockSupport.parkNanos(startNs + i * 1_000_000_000L / rate - System.nanoTime());
                producer.send(new ProducerRecord<>("in", ("k" + i % KEYS).getBytes(), ByteBuffer.allocate(100).putInt(i).array()));
            }
        });
        long[] waitsNs = new long[total];
        long[] before = null;
        double outMs = 0;
        for (int count = 0; count < total; ) {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
                int i = ByteBuffer.wrap(record.value()).getInt();
                if (waitsNs[i] != 0 || (i >= KEYS && waitsNs[i - KEYS] == 0)) {
                    throw new AssertionError("record " + i + " is repeated or out of order");
                }
                waitsNs[i] = System.nanoTime() - startNs - i * 1_000_000_000L / rate;
                outMs += i < total / 2 ? 0 : record.timestamp() + 1 - startMs - i * 1_000.0 / rate;
                if (++count == total / 2) {
                    before = cpuNs(pids);
                }
            }
        }
        long[] after = cpuNs(pids), timed = Arrays.stream(waitsNs).skip(total / 2).sorted().toArray();
        outMs /= timed.length;
        double inMs = meanMs(consumer, "in", total, startMs, rate);
        double stagedMs = consumer.listTopics().containsKey("echo.staged.out") ? meanMs(consumer, "echo.staged.out", total, startMs, rate) : outMs;
        System.out.printf("p50 %.1f ms, p99 %.1f ms; mean ms to the source %.1f, the sink %.1f, the copy %.1f, the consumer %.1f;"
                        + " a record takes writers %.2f us, copiers %.2f us, brokers %.2f us%n",
                timed[timed.length / 2] / 1e6, timed[timed.length / 100 * 99] / 1e6,
                inMs, stagedMs - inMs, outMs - stagedMs, Arrays.stream(timed).average().orElseThrow() / 1e6 - outMs,
                (after[0] - before[0]) / 1e3 / timed.length, (after[1] - before[1]) / 1e3 / timed.length, (after[2] - before[2]) / 1e3 / timed.length);
        System.exit(0);
    }

    /** From when the timed records were due until a topic's brokers stamped them. */
    static double meanMs(KafkaConsumer<byte[], byte[]> consumer, String topic, int total, double startMs, int rate) {
        consumer.assign(consumer.partitionsFor(topic).stream().map(p -> new TopicPartition(topic, p.partition())).toList());
        consumer.seekToBeginning(consumer.assignment());
        double sumMs = 0;
        for (int count = 0; count < total; ) {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
                if (record.key() != null && record.value() != null && record.value().length == 100) {
                    int i = ByteBuffer.wrap(record.value()).getInt();
                    sumMs += i < total / 2 ? 0 : record.timestamp() + 1 - startMs - i * 1_000.0 / rate;
                    count++;
                }
            }
        }
        return sumMs / (total - total / 2);
    }

    /** Of the writers' and the copiers' threads, and of the brokers' threads that serve or fetch. */
    static long[] cpuNs(List<String> pids) throws Exception {
        return ThreadCpu.ns(pids, "writer-", "copy-", "data-plane|ReplicaFetcher");
    }
}
