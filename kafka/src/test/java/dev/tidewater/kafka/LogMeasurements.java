package dev.tidewater.kafka;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Topic;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/// Prints the figures in `journal/fenced-writer.md`. It is not a test: run its `main` from the module's folder.
final class LogMeasurements {
    private static final int RECORDS = 3_000_000;

    private final Brokers brokers;
    private int topics;

    private LogMeasurements(Brokers brokers) {
        this.brokers = brokers;
    }

    public static void main(String[] args) {
        try (Brokers brokers = new Brokers(3, Map.of(), Map.of())) {
            LogMeasurements measurements = new LogMeasurements(brokers);
            measurements.passThrough();
            measurements.idle();
            for (Fencing fencing : Fencing.values()) {
                measurements.fences(fencing);
            }
            for (int id = 0; id < 3; id++) {
                measurements.stall("freezing", id, brokers.cluster::pause, brokers.cluster::resume);
            }
        }
    }

    private void passThrough() {
        List<Partition> partitions = partitions(2, Durability.REPLICATED);
        try (KafkaLog log = KafkaLog.open(brokers.config)) {
            Appender input = log.appender(partitions.get(0));
            Slice key = Slice.of(new byte[20]);
            Slice value = Slice.of(new byte[45]);
            while (input.acknowledged() < RECORDS) {
                for (int i = 0; i < 200 && input.appended() < RECORDS && input.backlogBytes() < 500_000; i++) {
                    input.append(key, value);
                }
                log.poll(input.backlogBytes() < 500_000 ? 0 : LoopTime.MS);
            }
            Appender output = log.appender(partitions.get(1));
            for (int pass = 1; pass <= 3; pass++) {
                long startNs = cpuNs();
                try (LogReader reader = log.read(partitions.get(0), 0, Isolation.COMMITTED)) {
                    while (output.acknowledged() < (long) pass * RECORDS) {
                        int count = 0;
                        for (LogRecord record;
                                count < 2000 && output.backlogBytes() < 2 << 20 && (record = reader.peek()) != null;
                                count++) {
                            output.append(record.key(), record.value());
                            reader.advance();
                        }
                        log.poll(count > 0 ? 0 : LoopTime.SECOND);
                    }
                }
                System.out.printf("pass-through: %d ns of CPU a record%n", (cpuNs() - startNs) / RECORDS);
            }
        }
    }

    private void idle() {
        try (KafkaLog log = KafkaLog.open(brokers.config)) {
            List<LogReader> readers = partitions(32, Durability.REPLICATED).stream()
                    .map(partition -> log.read(partition, 0, Isolation.COMMITTED))
                    .toList();
            log.await("the readers", Rig.TIMEOUT, () -> readers.stream().allMatch(LogReader::atEnd));
            long startNs = cpuNs();
            IntStream.range(0, 500_000).forEach(_ -> log.poll(0));
            System.out.printf("poll(0) with 32 readers: %d ns%n", (cpuNs() - startNs) / 500_000);
            startNs = cpuNs();
            for (long endNs = System.nanoTime() + 3 * LoopTime.SECOND; System.nanoTime() - endNs < 0; ) {
                log.poll(LoopTime.SECOND);
            }
            System.out.printf("idle with 32 readers: %.2f%% of a core%n", (cpuNs() - startNs) / 3e7);
        }
    }

    private void fences(Fencing fencing) {
        KafkaConfig config = brokers.config.withFencing(fencing);
        List<Long> producerIds = IntStream.range(0, 400)
                .parallel()
                .mapToObj(_ -> {
                    try (KafkaLog gone = KafkaLog.open(config)) {
                        return gone.producerId();
                    }
                })
                .toList();
        for (Durability durability : Durability.values()) {
            List<Partition> partitions = partitions(32, durability);
            try (KafkaLog log = KafkaLog.open(config)) {
                long startNs = System.nanoTime();
                List<CompletableFuture<Long>> fences = new ArrayList<>();
                producerIds.forEach(id -> partitions.forEach(partition -> fences.add(log.fence(partition, id))));
                log.await("the fences", Rig.TIMEOUT, () -> fences.stream().allMatch(CompletableFuture::isDone));
                fences.forEach(CompletableFuture::join);
                System.out.printf(
                        "400 x 32 fences, %s, %s: %d ms%n",
                        fencing, durability, (System.nanoTime() - startNs) / LoopTime.MS);
            }
        }
    }

    private void stall(String fault, int id, IntConsumer cause, IntConsumer undo) {
        // Time for the last broker that was frozen to rejoin.
        LockSupport.parkNanos(2 * LoopTime.SECOND);
        List<Partition> partitions = partitions(6, Durability.SYNCED);
        try (KafkaLog log = KafkaLog.open(brokers.config)) {
            writeToAll(log, partitions);
            cause.accept(id);
            long startNs = System.nanoTime();
            writeToAll(log, partitions);
            System.out.printf("%s broker %d: %d ms%n", fault, id, (System.nanoTime() - startNs) / LoopTime.MS);
            undo.accept(id);
        }
    }

    private static void writeToAll(KafkaLog log, List<Partition> partitions) {
        partitions.forEach(partition -> Rig.append(log.appender(partition), "value"));
        while (partitions.stream().anyMatch(partition -> log.appender(partition).backlogBytes() > 0)) {
            log.poll(LoopTime.SECOND);
        }
    }

    private List<Partition> partitions(int count, Durability durability) {
        String name = "measured-" + topics++;
        brokers.setup.create(List.of(new Topic(name, count, Topic.Use.SINK)), durability);
        return IntStream.range(0, count)
                .mapToObj(index -> new Partition(name, index))
                .toList();
    }

    private static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
