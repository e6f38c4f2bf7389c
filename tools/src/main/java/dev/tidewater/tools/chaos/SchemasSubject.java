package dev.tidewater.tools.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.node.rejects.RejectRetry;
import dev.tidewater.testkit.workload.Framed;
import dev.tidewater.testkit.workload.MockRegistry;
import dev.tidewater.testkit.workload.SchemasJob;
import dev.tidewater.tools.verify.Logs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.kafka.common.KafkaException;

/// The job with a schema registry. Its producers register a new schema every second and use it at once, so every fault
/// meets a schema on its way.
final class SchemasSubject implements Subject {
    private static final int KEYS = 4_000;
    private static final int FIRST_GARBAGE = 1 << 20;
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Schema SUM = SchemasJob.sumIn(1);

    private static final int UNREADABLE_AT_ONCE = 500;
    private static final RejectRetry.Choice ALL = new RejectRetry.Choice(null, "", 0);

    private final AtomicInteger unreadable = new AtomicInteger();
    private final MockRegistry registry = MockRegistry.start();

    /// The ids of the garbage that is to be sent next.
    private final Queue<Integer> garbage = new ConcurrentLinkedQueue<>();

    @Override
    public Blueprint addTo(Blueprint blueprint, Path dir) {
        return blueprint
                .with(Setting.JOB, OwnJobs.pack(new SchemasJob(), dir).toString())
                .with(Setting.REGISTRY, registry.url());
    }

    @Override
    public void createTopics(Config cluster) {
        OwnJobs.createBridged(cluster, SchemasJob.PARCELS);
    }

    @Override
    public boolean keepsProducersTimes(String topic) {
        return topic.equals(SchemasJob.PARCELS);
    }

    @Override
    public Feed feed(Layout layout, long seed) {
        return new Producers(layout.stage(0), new Random(seed));
    }

    private final class Producers implements Feed {
        private final Stage readings;
        private final Random random;
        private final int numbersId = registry.register("parcels-value", "PROTOBUF", Framed.NUMBERS_PROTO);
        private Schema schema = SchemasJob.READING;
        private int id;
        private int edition;
        private long second;

        Producers(Stage readings, Random random) {
            this.readings = readings;
            this.random = random;
        }

        @Override
        public void sendNext(long index, long dueUs, Out out) {
            if (dueUs / 1_000_000 != second) {
                second = dueUs / 1_000_000;
                schema = Framed.readingIn(++edition);
                id = registry.register("readings-value", "AVRO", schema.toString());
            }
            byte[] key = ("k" + random.nextInt(KEYS)).getBytes(UTF_8);
            int amount = random.nextInt(1_000);
            if (random.nextInt(8) == 0) {
                Partition any = new Partition(SchemasJob.PARCELS, random.nextInt(OwnJobs.BRIDGED_PARTITIONS));
                out.send(any, key, Framed.number(numbersId, amount));
            } else {
                Integer wrong = garbage.poll();
                out.send(
                        readings.partition(readings.laneOf(KeyHash.of(key, 0, key.length))),
                        key,
                        unreadable.getAndUpdate(left -> Math.max(0, left - 1)) > 0 && wrong == null
                                ? key
                                : Framed.reading(wrong == null ? id : wrong, schema, amount, dueUs / 1_000));
            }
        }
    }

    void takeRegistryAway(Duration time) {
        registry.setAway(true);
        Waits.sleep(time);
        registry.setAway(false);
    }

    /// Sends a record whose id no registry has, and gives the id up as an operator would, whoever leads by then.
    void sendGarbage(int number, Duration time, Operator operator) {
        int id = FIRST_GARBAGE + number;
        garbage.add(id);
        Waits.sleep(time);
        if (!Waits.until(PATIENCE, POLL, () -> isGivenUp(id, operator))) {
            throw new UserError("the schema id " + id + " could not be given up");
        }
    }

    private static boolean isGivenUp(int id, Operator operator) {
        try {
            return operator.schemas().view().givenUp().contains(id)
                    || operator.schemas().giveUp(List.of(id)).contains(id);
        } catch (UserError _) {
            return false;
        }
    }

    /// Sends records that are rejected each time, and has two commands at once send all rejects again.
    void retryRejects(Duration time, Cluster cluster) {
        unreadable.addAndGet(UNREADABLE_AT_ONCE);
        Waits.sleep(time);
        CompletableFuture<Void> rival = CompletableFuture.runAsync(
                () -> tryToRetry(cluster),
                CompletableFuture.delayedExecutor(time.toMillis() % 300, TimeUnit.MILLISECONDS));
        tryToRetry(cluster);
        rival.join();
    }

    /// It may be overtaken by the other, or cut short by another fault.
    private static boolean tryToRetry(Cluster cluster) {
        try {
            RejectRetry.run(cluster, ALL, false, _ -> {});
            return true;
        } catch (UserError | KafkaException _) {
            return false;
        }
    }

    @Override
    public Optional<String> checkOwnInput(Cluster cluster, Logs logs) {
        if (!Waits.until(PATIENCE, POLL, () -> tryToRetry(cluster))) {
            return Optional.of("`rejects retry` fails with no fault");
        }
        long noted = RejectRetry.run(cluster, ALL, true, _ -> {}).earlier();
        Stage readings = cluster.layout().stage(0);
        long found = IntStream.range(0, readings.partitions())
                .mapToLong(lane -> InputCheck.countRetries(readings.partition(lane), logs))
                .sum();
        return noted == found
                ? Optional.empty()
                : Optional.of("%d rejects count as sent again, but the source has %d".formatted(noted, found));
    }

    @Override
    public List<String> steadySinks() {
        return List.of(SchemasJob.SUMS, SchemasJob.COUNTS);
    }

    @Override
    public OptionalLong dueMs(String topic, byte[] value) {
        return topic.equals(SchemasJob.SUMS)
                ? OptionalLong.of((Long) Framed.read(value, SUM).get("dueMs"))
                : OptionalLong.empty();
    }

    @Override
    public void close() {
        registry.close();
    }
}
