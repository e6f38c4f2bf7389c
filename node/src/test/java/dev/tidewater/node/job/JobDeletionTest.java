package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Config;
import dev.tidewater.state.store.CheckpointStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class JobDeletionTest {
    @Test
    void onlyWhatWasNamedGoesAndTheNamesAreFreeAgain(@TempDir Path dir) throws Exception {
        try (LocalBrokers brokers = LocalBrokers.start(dir.resolve("kafka"), 1);
                Topics kafka = Topics.open(new KafkaConfig(brokers.bootstrap()))) {
            Path store = dir.resolve("store");
            Config config = Config.empty()
                    .with(Map.of(
                            "job", "fleet", "kafka", brokers.bootstrap(), "store", store.toString(), "lanes", "1"));
            JobRecord first = JobCreation.ensure(config, _ -> {});
            var layout = new Cluster(config).layout();
            Path state = Files.writeString(
                    Files.createDirectory(store.resolve("lane-0-0")).resolve("w1-s1.manifest"), "");
            Path notes = Files.writeString(
                    Files.createDirectory(store.resolve("mine")).resolve("notes"), "");

            JobWrites writes = new JobWrites(kafka, layout);
            try (BlockingLog log = new BlockingLog(kafka)) {
                log.append(layout.pulse(), new byte[1]);
            }
            assertThatThrownBy(writes::demandNone).hasMessageContaining("is running");

            assertThatThrownBy(new JobDeletion(kafka, first, layout, Set.of(), dir + "/unmounted")::run)
                    .hasMessageContaining("--keep-store");
            assertThat(kafka.names()).contains("fleet.ledger", "fleet.job");

            // The original of which this Kafka is a copy has run on.
            Logbook.Entry page = new Logbook.ClusterPage(
                    0, List.of(new Sighting(layout.clusterLedger(), Landmark.reached(99))), List.of());
            StoredLogbook logbook = new StoredLogbook(CheckpointStore.attach(store.toString()));
            logbook.write(page).join();
            assertThatThrownBy(new JobDeletion(kafka, first, layout, Set.of(), store.toString())::run)
                    .hasMessageContainingAll("another copy", "--keep-store");
            assertThat(kafka.names()).contains("fleet.ledger", "fleet.job");
            assertThat(state).exists();
            // It has been resized too.
            Files.move(store.resolve("logbook"), store.resolve("logbook.2"));
            assertThatThrownBy(new JobDeletion(kafka, first, layout, Set.of(), store.toString())::run)
                    .hasMessageContaining("another copy");
            Files.move(store.resolve("logbook.2"), store.resolve("logbook"));
            logbook.delete(page).join();

            Path manifest = Files.writeString(
                    Files.createDirectory(store.resolve("savepoint")).resolve("manifest.json"), "");
            Path savedCode = Files.writeString(
                    Files.createDirectories(store.resolve("versions")).resolve("jar"), "");
            // An earlier attempt got this far.
            new TopicSetup(kafka).delete(List.of("fleet.ledger"));
            awaitGone(kafka, "fleet.ledger");
            new JobDeletion(kafka, first, layout, Set.of(Topic.Use.SINK), store.toString()).run();
            awaitGone(kafka, "fleet.job");

            assertThat(kafka.names())
                    .filteredOn(name -> name.startsWith("fleet"))
                    .containsExactly("fleet.telemetry");
            assertThat(state).doesNotExist();
            assertThat(notes).exists();
            assertThat(savedCode).exists();
            assertThatThrownBy(() -> StoreClaim.checkFree(store.toString())).hasMessageContaining("holds a savepoint");
            Files.delete(manifest);
            assertThat(JobCreation.ensure(config, _ -> {}).id()).isNotEqualTo(first.id());
        }
    }

    private static void awaitGone(Topics kafka, String topic) {
        assertThat(Waits.until(
                        Duration.ofMinutes(1),
                        Duration.ofMillis(50),
                        () -> !kafka.names().contains(topic)))
                .isTrue();
    }
}
