package dev.tidewater.tools.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidewater.api.Job;
import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.job.JobCreation;
import dev.tidewater.node.job.StoredLogbook;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A power cut just after a roll takes a compacted sink's batches, and leaves its end and its epoch.
@Tag("slow")
class LossCheckTest {
    private static final Partition OLD = new Partition("out", 0);
    private static final Partition YOUNG = new Partition("out", 1);
    private static final String SOURCE = """
            import dev.tidewater.api.*;

            public class Latest implements Job {
                public String name() { return "latest"; }

                public void define(Flow flow, Params params) {
                    flow.source("in", Codecs.strings(), Codecs.strings())
                            .sink("out", value -> value, Codecs.strings())
                            .compacted();
                }
            }
            """;

    @TempDir
    Path dir;

    @Test
    void aLandmarkThatIsTooYoungToBeCompactedIsLost() throws Exception {
        try (LocalBrokers brokers = LocalBrokers.start(dir.resolve("kafka"), 1)) {
            Config config = Config.empty()
                    .with(Map.of(
                            "job", jar().toString(),
                            "kafka", brokers.bootstrap(),
                            "store", dir.resolve("store").toString(),
                            "lanes", "2",
                            "bins", "2"));
            JobCreation.ensure(config, _ -> {});
            Cluster cluster = new Cluster(config);
            Sighting old = send(cluster, OLD);
            Sighting young = send(cluster, YOUNG);
            expect(cluster, old, young);
            LossCheck before = LossCheck.run(cluster);
            assertThat(before.findings()).isEmpty();
            assertThat(before.compaction().lags()).containsEntry("out", Duration.ofHours(30));

            brokers.kill(0);
            loseFirstSegment(OLD);
            loseFirstSegment(YOUNG);
            brokers.startAsStockKafka(0);
            expect(cluster, aged(old, Duration.ofDays(2)), young);

            assertThat(LossCheck.run(cluster).findings())
                    .extracting(Finding::kind, Finding::where)
                    .containsExactly(tuple(Finding.Kind.GONE_BACK, "out-1"));
        }
    }

    private static void expect(Cluster cluster, Sighting... seen) throws IOException {
        try (CheckpointStore store = cluster.openStore()) {
            new StoredLogbook(store)
                    .write(new Logbook.ClusterPage(0, List.of(seen), List.of()))
                    .join();
        }
    }

    /// The broker stamps a sink's records, so none can be sent with an old time.
    private static Sighting aged(Sighting seen, Duration age) {
        Landmark was = seen.landmark();
        long timeMs = was.timestampMs() - age.toMillis();
        return new Sighting(
                seen.partition(), new Landmark(was.offset(), was.leaderEpoch(), timeMs, was.checksum(), was.whole()));
    }

    private static Sighting send(Cluster cluster, Partition to) throws Exception {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", cluster.kafka().bootstrap());
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
                BlockingLog log = new BlockingLog(cluster.kafka())) {
            producer.send(new ProducerRecord<>(to.topic(), to.index(), "key", "value"))
                    .get();
            return new Sighting(to, log.landmarkAt(to, 0).orElseThrow());
        }
    }

    private void loseFirstSegment(Partition partition) throws IOException {
        try (Stream<Path> files = Files.walk(dir.resolve("kafka"))) {
            Path folder = files.filter(file -> file.endsWith(partition.toString()))
                    .findAny()
                    .orElseThrow();
            Files.write(folder.resolve("%020d.log".formatted(0)), new byte[0]);
            Files.createFile(folder.resolve("%020d.log".formatted(1)));
        }
    }

    private Path jar() throws IOException {
        Path files = dir.resolve("job");
        Files.writeString(
                Files.createDirectories(files.resolve("META-INF/services")).resolve(Job.class.getName()), "Latest");
        Path source = Files.writeString(files.resolve("Latest.java"), SOURCE);
        Path jar = dir.resolve("job.jar");
        run("javac", "-proc:none", "-cp", System.getProperty("java.class.path"), source.toString());
        run("jar", "cf", jar.toString(), "-C", files.toString(), ".");
        return jar;
    }

    private static void run(String tool, String... arguments) {
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }
}
