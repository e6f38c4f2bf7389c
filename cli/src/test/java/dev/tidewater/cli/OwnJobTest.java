package dev.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Job;
import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// A job in a jar of its own, with every operator and a bridge, on real processes: moved, upgraded and crashed.
@Tag("slow")
class OwnJobTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String PARCELS = "warehouse.parcels";
    private static final int LANES = 2;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private final AtomicInteger sent = new AtomicInteger();
    private final AtomicInteger parcelPartitions = new AtomicInteger(3);
    private Cluster cluster;

    @Test
    @Timeout(900)
    void keepsItsStateAndEveryOutputThroughAMoveUpgradesAndCrashes() throws Exception {
        LocalCluster local = LocalCluster.attached(dir.resolve("cluster"), System.out::println);
        try (var brokers = LocalBrokers.start(dir.resolve("kafka"), 1)) {
            Map<String, Object> kafka = Map.of("bootstrap.servers", brokers.bootstrap());
            try (Admin admin = Admin.create(kafka)) {
                admin.createTopics(List.of(new NewTopic(PARCELS, parcelPartitions.get(), (short) 1)))
                        .all()
                        .get();
            }
            cluster = local.up(Blueprint.DEFAULT
                    .withPorts(Ports.free())
                    .withWorkers(2)
                    .with(Setting.KAFKA, brokers.bootstrap())
                    .with(Setting.JOB, jar("first", "", ""))
                    .with(Setting.LANES, "" + LANES)
                    .with(Setting.BINS, "16")
                    .with(Setting.EXCHANGE_LANES, "2")
                    .with(Setting.DURABILITY, "replicated")
                    .with(Setting.WORKER_MEMORY, "300m")
                    .with(Setting.CHECKPOINT_INTERVAL, "1s"));
            try (var producer = new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer());
                    ScheduledExecutorService feeder = Executors.newSingleThreadScheduledExecutor()) {
                Random random = new Random(1);
                var _ = feeder.scheduleWithFixedDelay(() -> send(producer, random), 0, 10, TimeUnit.MILLISECONDS);
                refuseMistakes(brokers.bootstrap());
                addPartitions(kafka);
                upgradeAmidFaults(local);
            }
            tidewater("verify", "--patience", "2m");
            checkOutput(kafka);
            try (Admin admin = Admin.create(kafka)) {
                admin.createPartitions(Map.of("orders", NewPartitions.increaseTo(LANES + 1)))
                        .all()
                        .get();
            }
            awaitLeader(kafka, new TopicPartition("orders", LANES));
            assertThat(attempt("verify").status()).as("with a changed source").isOne();
        } finally {
            local.destroy();
        }
    }

    private void refuseMistakes(String bootstrap) throws IOException {
        assertThat(refusal("upgrade", "--param", "window=2s")).contains("operator 'spent'", "nothing has changed");
        assertThat(refusal(
                        "upgrade", "--job", jar("retyped", "\"count\", Codecs.longs()", "\"total\", Codecs.longs()")))
                .contains("state 'count' of operator 'counts' is gone");
        assertThat(refusal("upgrade", "--param", "lable=x")).contains("no parameter 'lable'");
        assertThat(refusal("upgrade", "--param", "label=x", "--at", "2020-01-01T00:00:00Z"))
                .contains("has passed");
        assertThat(refusal("up", "--param", "label=x")).contains("tidewater upgrade");
        assertThat(cluster.operator().versions()).hasSize(1);

        Run twin = Run.of(
                "up",
                "--dir=" + dir.resolve("twin"),
                "--job=" + jar("twin", "return \"shop\"", "return \"twin\""),
                "--kafka=" + bootstrap,
                "--base-port=" + Ports.free().base());
        assertThat(twin.err()).contains("belongs to the job 'shop'");
    }

    private void addPartitions(Map<String, Object> kafka) throws Exception {
        try (Admin admin = Admin.create(kafka)) {
            admin.createPartitions(Map.of(
                            PARCELS,
                            NewPartitions.increaseTo(parcelPartitions.get() + 1),
                            "counts",
                            NewPartitions.increaseTo(LANES + 1)))
                    .all()
                    .get();
        }
        // Kafka can lose a producer's first batch to a partition whose leader is not ready (KAFKA-15591).
        awaitLeader(kafka, new TopicPartition(PARCELS, parcelPartitions.get()));
        parcelPartitions.incrementAndGet();
    }

    /// The controller confirms a new partition before the broker knows of it.
    private static void awaitLeader(Map<String, Object> kafka, TopicPartition added) {
        try (var consumer = new KafkaConsumer<>(kafka, new StringDeserializer(), new StringDeserializer())) {
            assertThat(consumer.endOffsets(List.of(added))).containsEntry(added, 0L);
        }
    }

    private void upgradeAmidFaults(LocalCluster local) throws IOException {
        // This worker never checkpoints, so whoever takes its bins over has to replay across the upgrade.
        local.configure("worker-2", Setting.CHECKPOINT_INTERVAL, "10000d");
        local.start("worker-2");
        await(status ->
                status.workers().stream().anyMatch(worker -> worker.name().equals("worker-2")));
        tidewater("drain", "worker-1", "--wait");
        tidewater("move", "0-11", "--to", "worker-2", "--wait");
        tidewater("move", "0-1", "--stage", "2", "--to", "worker-2", "--wait");
        tidewater("undrain", "worker-1");

        // From here on, nodes and commands that start find only the second jar, as in a new image.
        Path image = dir.resolve("cluster/job.jar");
        Files.copy(Path.of(jar("second", "\"first\"", "\"second\"")), image, StandardCopyOption.REPLACE_EXISTING);
        assertThat(apply("--dry-run")).contains("Version 2 fits");
        assertThat(apply()).contains("It takes over at");
        assertThat(apply()).contains("nothing changes");
        long fromMs = versions().getLast().fromMs();
        await(status -> status.exchanges().getFirst().frontierMs() > fromMs + 1_000);
        local.kill("worker-2");
        await(status -> status.running() && status.upgrades().lanesPending() == 0);

        String leader = cluster.operator().status().leader();
        tidewater("upgrade", "--param", "label=loud");
        local.kill(leader);
        local.configure("worker-2", Setting.CHECKPOINT_INTERVAL, "1s");
        local.start("worker-2");
        tidewater("drain", "worker-0", "--wait");
        await(status -> status.upgrades().lanesPending() == 0
                && status.exchanges().getFirst().frontierMs()
                        > status.upgrades().latestMs() + 1_000);
        assertThat(tidewater("versions")).contains("label=loud");
    }

    /// Checks, without the reference, that counts carry on across versions and that each version keeps to its times.
    private void checkOutput(Map<String, Object> kafka) {
        List<String> labels = List.of("first/plain", "second/plain", "second/loud");
        List<JobVersion> upgrades = versions();
        Map<String, Integer> counts = new HashMap<>();
        List<ConsumerRecord<String, String>> outputs = read(kafka, "counts", LANES);
        for (ConsumerRecord<String, String> output : outputs) {
            long timeMs = OutputPosition.read(Slice.of(
                            output.headers().lastHeader(OutputPosition.HEADER).value()))
                    .timeMs();
            int mayHaveBegun = (int)
                    upgrades.stream().filter(each -> each.fromMs() <= timeMs).count();
            assertThat(output.value()).endsWith(" " + counts.merge(output.key(), 1, Integer::sum));
            assertThat(labelOf(output)).isIn(labels.subList(0, mayHaveBegun + 1));
        }
        assertThat(outputs.stream().map(OwnJobTest::labelOf).distinct()).containsExactlyInAnyOrderElementsOf(labels);
        assertThat(read(kafka, "shipped", 2).stream().map(OwnJobTest::labelOf).distinct())
                .containsExactlyInAnyOrderElementsOf(labels);
        for (String sink : List.of("spent", "new-shops", "late", "sessions", "shop.rejects")) {
            assertThat(read(kafka, sink, LANES)).as(sink).isNotEmpty();
        }
        assertThat(read(kafka, PARCELS, parcelPartitions.get())).hasSize(sent.get());
    }

    private static String labelOf(ConsumerRecord<String, String> output) {
        return output.value().substring(0, output.value().indexOf(' '));
    }

    /// Any partition will do, as with a client whose partitioner differs from Java's.
    private void send(KafkaProducer<String, String> producer, Random random) {
        int number = sent.incrementAndGet();
        String order = "{\"shop\":\"s%d\",\"cents\":%d,\"atMs\":%d}"
                .formatted(random.nextInt(3), number, System.currentTimeMillis() - random.nextInt(1_200));
        var _ = producer.send(new ProducerRecord<>(
                "orders", random.nextInt(LANES), "c" + random.nextInt(30), number % 50 == 0 ? "not JSON" : order));
        var _ = producer.send(new ProducerRecord<>(
                PARCELS, random.nextInt(parcelPartitions.get()), "c" + random.nextInt(30), "p" + number));
    }

    private static List<ConsumerRecord<String, String>> read(Map<String, Object> kafka, String topic, int partitions) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(kafka, new StringDeserializer(), new StringDeserializer())) {
            for (int index = 0; index < partitions; index++) {
                TopicPartition partition = new TopicPartition(topic, index);
                consumer.assign(List.of(partition));
                consumer.seek(partition, 0);
                long end = consumer.endOffsets(List.of(partition)).get(partition);
                while (consumer.position(partition) < end) {
                    consumer.poll(Duration.ofMillis(50)).forEach(records::add);
                }
            }
        }
        return records;
    }

    /// Builds the job's source, with one piece of text replaced, into a jar.
    private String jar(String name, String from, String to) throws IOException {
        Path classes = dir.resolve(name);
        Path services = Files.createDirectories(classes.resolve("META-INF/services"));
        Files.writeString(services.resolve(Job.class.getName()), "shop.ShopJob");
        String source = Files.readString(Path.of("src/test/resources/own-job/ShopJob.java"), UTF_8);
        assertThat(source).contains(from);
        Path file = Files.writeString(classes.resolve("ShopJob.java"), source.replace(from, to));
        run("javac", "-proc:none", "-cp", System.getProperty("java.class.path"), "-d", "" + classes, "" + file);
        run("jar", "cf", classes + ".jar", "-C", "" + classes, ".");
        return classes + ".jar";
    }

    private static void run(String tool, String... arguments) {
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }

    private List<JobVersion> versions() {
        return cluster.operator().status().upgrades().versions();
    }

    private void await(Predicate<StatusView> wanted) {
        assertThat(Waits.until(
                        PATIENCE,
                        Duration.ofMillis(200),
                        () -> wanted.test(cluster.operator().status())))
                .as(() -> cluster.operator().status().toString())
                .isTrue();
    }

    private String tidewater(String... words) {
        Run run = attempt(words);
        assertThat(run.status()).as("%s gave %s", List.of(words), run).isZero();
        return run.out();
    }

    private String apply(String... options) {
        Run run = Run.of(Stream.concat(
                        Stream.of("apply", "--config=" + dir.resolve("cluster/tidewater.conf")), Stream.of(options))
                .toArray(String[]::new));
        assertThat(run.status()).as("apply gave %s", run).isZero();
        return run.out();
    }

    private String refusal(String... words) {
        Run run = attempt(words);
        assertThat(run.status()).as("%s gave %s", List.of(words), run).isOne();
        return run.err();
    }

    private Run attempt(String... words) {
        return Run.of(Stream.concat(Stream.of(words), Stream.of("--dir=" + dir.resolve("cluster")))
                .toArray(String[]::new));
    }
}
