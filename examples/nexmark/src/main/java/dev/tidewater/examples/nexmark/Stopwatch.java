package dev.tidewater.examples.nexmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import dev.tidewater.examples.nexmark.proto.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/// Sends events at a fixed rate and times a query's results: in steady state, and then while a command runs.
///
/// A result's latency runs from its logical time to its arrival here. That time is the broker's stamp on the event
/// that completed it, or the end of its window, so the brokers must share this machine's clock.
public final class Stopwatch {
    private static final Duration WARM_UP = Duration.ofSeconds(15);
    /// The header `tw` has a version byte and then varints, of which the time is the fifth.
    private static final int FIELDS_BEFORE_TIME = 4;

    private final Map<String, Object> kafka;
    private final Recorder latencies = new Recorder(3);
    private volatile boolean stopped;

    private Stopwatch(String bootstrap) {
        kafka = Map.of("bootstrap.servers", bootstrap);
    }

    public static void main(String[] args) throws Exception {
        if (args.length < 5 || !args[2].matches("[1-9][0-9]{0,8}") || !args[3].matches("[1-9][0-9]{0,5}")) {
            System.err.println("usage: Stopwatch BROKERS SINK RATE SECONDS COMMAND...");
            System.exit(2);
        }
        new Stopwatch(args[0])
                .run(
                        args[1],
                        Long.parseLong(args[2]),
                        Duration.ofSeconds(Long.parseLong(args[3])),
                        List.of(args).subList(4, args.length));
    }

    private void run(String sink, long rate, Duration steady, List<String> command) throws Exception {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            Future<Long> results = threads.submit(() -> listen(sink));
            Future<Long> events = threads.submit(() -> send(rate));
            long startNs = System.nanoTime();
            try {
                Thread.sleep(WARM_UP);
                latencies.reset();
                Thread.sleep(steady);
                report("steady");
                if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
                    throw new IllegalStateException("the command failed: " + command);
                }
                report("moving");
            } finally {
                stopped = true;
            }
            double seconds = (System.nanoTime() - startNs) / 1e9;
            System.out.printf("%.0f events/s were sent, and %d results came%n", events.get() / seconds, results.get());
        }
    }

    private void report(String phase) {
        Histogram ms = latencies.getIntervalHistogram();
        System.out.printf(
                "%s: %d results, p50 %d ms, p99 %d ms, max %d ms%n",
                phase, ms.getTotalCount(), ms.getValueAtPercentile(50), ms.getValueAtPercentile(99), ms.getMaxValue());
    }

    private long send(long rate) throws Exception {
        Generator generator = new Generator(System.nanoTime());
        CompletableFuture<Exception> failure = new CompletableFuture<>();
        long sent = 0;
        try (var producer = new KafkaProducer<>(kafka, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (long startNs = System.nanoTime(); !stopped; sent++) {
                long earlyMs = sent * 1000 / rate - (System.nanoTime() - startNs) / 1_000_000;
                if (earlyMs > 0) {
                    Thread.sleep(earlyMs);
                }
                Event event = generator.next(System.currentTimeMillis());
                byte[] key = Long.toString(Generator.keyOf(event)).getBytes(UTF_8);
                var _ = producer.send(new ProducerRecord<>(NexmarkJob.EVENTS, key, event.toByteArray()), (_, error) -> {
                    if (error != null) {
                        failure.complete(error);
                    }
                });
            }
        }
        if (failure.isDone()) {
            throw failure.get();
        }
        return sent;
    }

    private long listen(String sink) throws IOException {
        long received = 0;
        try (var consumer = new KafkaConsumer<>(kafka, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(consumer.partitionsFor(sink).stream()
                    .map(partition -> new TopicPartition(sink, partition.partition()))
                    .toList());
            while (!stopped) {
                for (ConsumerRecord<byte[], byte[]> result : consumer.poll(Duration.ofMillis(100))) {
                    latencies.recordValue(Math.max(0, System.currentTimeMillis() - logicalTimeMs(result)));
                    received++;
                }
            }
        }
        return received;
    }

    private static long logicalTimeMs(ConsumerRecord<byte[], byte[]> result) throws IOException {
        CodedInputStream header =
                CodedInputStream.newInstance(result.headers().lastHeader("tw").value());
        header.skipRawBytes(1);
        for (int field = 0; field < FIELDS_BEFORE_TIME; field++) {
            header.readUInt64();
        }
        return header.readUInt64();
    }
}
