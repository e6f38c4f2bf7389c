package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.TopicState;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Waits;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class AmendmentsTest {
    @Test
    void aChangeIsAppliedToOneThatOvertookIt(@TempDir Path dir) throws Exception {
        try (var brokers = LocalBrokers.start(dir, 1);
                Topics kafka = Topics.open(new KafkaConfig(brokers.bootstrap()))) {
            JobRecord job = withStore("first").propose(kafka);
            assertThat(withStore("second").propose(kafka)).isEqualTo(job);

            JobRecord amended = job.amend(kafka, seen -> {
                job.amend(kafka, other -> adding("/a", other));
                return adding("/b", seen);
            });

            assertThat(amended.store()).isEqualTo("first/a/b");
            assertThat(JobRecord.read(kafka, "job")).contains(amended);
        }
    }

    @Test
    void aWorkerWithOtherZoneRulesThanTheFirstIsRefusedUntilTheJobMovesToThem(@TempDir Path dir) {
        try (var brokers = LocalBrokers.start(dir, 1);
                Topics topics = Topics.open(new KafkaConfig(brokers.bootstrap()))) {
            KafkaConfig kafka = new KafkaConfig(brokers.bootstrap());
            JobRecord created = withStore("store").propose(topics);
            var older = new ZoneRulesVersion("2025b");
            var newer = new ZoneRulesVersion("2026a");

            older.admitTo(created, kafka);
            assertThatThrownBy(() -> newer.admitTo(created, kafka))
                    .hasMessageContainingAll("runs with 2025b", "`tidewater zone-rules 2026a`");

            newer.recordFor(created, kafka);
            JobRecord moved = JobRecord.read(topics, "job").orElseThrow();
            newer.admitTo(moved, kafka);
            assertThatThrownBy(() -> older.admitTo(moved, kafka)).hasMessageContaining("runs with 2026a");

            JobRecord goneBack = created.amend(topics, _ -> created.withZoneRules("2025b"));
            assertThatThrownBy(() -> newer.admitTo(goneBack, kafka))
                    .hasMessageContaining("`tidewater zone-rules 2026a`");
        }
    }

    @Test
    void noSinkIsTrimmedSoonerBecauseKafkaOrTheStoreHasGoneBack(@TempDir Path dir) throws IOException {
        Duration week = Duration.ofDays(7);
        Duration year = Duration.ofDays(365);
        try (CheckpointStore store = CheckpointStore.open(dir.toString())) {
            StoredAmendments stored = new StoredAmendments(store);
            stored.keepRetention("a", year);
            stored.keepRetention("b", week);
            JobRecord job = withStore("store")
                    .withSinkRetention("a", week)
                    .withSinkRetention("b", year)
                    .withSinkRetention("c", week);

            assertThat(stored.sinkRetentions(job)).isEqualTo(Map.of("a", year, "b", year, "c", week));
        }
    }

    private static JobRecord adding(String folder, JobRecord job) {
        return job.store().contains(folder) ? job : withStore(job.store() + folder);
    }

    private static JobRecord withStore(String store) {
        return new JobRecord(
                JobRecord.VERSION,
                "id",
                "job",
                "",
                Map.of(),
                new JobSpec(1, 1, 1, 1, "secret", Map.of()),
                Durability.SYNCED,
                Fencing.MARKER,
                Map.of(),
                store,
                null,
                Map.of(),
                null,
                null,
                null);
    }

    @Test
    void aShortRetentionCanBeTakenBack(@TempDir Path dir) throws Exception {
        try (var brokers = LocalBrokers.start(dir.resolve("kafka"), 1);
                Admin admin = Admin.create(Map.of("bootstrap.servers", brokers.bootstrap()));
                Topics kafka = Topics.open(new KafkaConfig(brokers.bootstrap()));
                CheckpointStore store =
                        CheckpointStore.open(dir.resolve("store").toString())) {
            Topic sink = new Topic("out", 1, Topic.Use.SINK);
            new TopicSetup(kafka).create(List.of(sink), Durability.REPLICATED);
            SinkRetention leader = new SinkRetention(
                    kafka, new StoredAmendments(store), withStore("s").propose(kafka));

            assertThat(retentionAfter("5000", admin, leader)).isEqualTo(Duration.ofSeconds(5));
            assertThat(retentionAfter(null, admin, leader)).isEqualTo(Duration.ofDays(7));
            assertThat(retentionAfter("1000", admin, leader)).isEqualTo(Duration.ofSeconds(1));
            assertThat(retentionAfter("-1", admin, leader)).isNull();
            assertThat(retentionAfter("864000000", admin, leader)).isEqualTo(Duration.ofDays(10));
            assertThat(retentionAfter(null, admin, leader)).isEqualTo(Duration.ofDays(10));
        }
    }

    /// Sets or removes the sink's `retention.ms`, and returns what the leader trims it by.
    private static @Nullable Duration retentionAfter(@Nullable String value, Admin admin, SinkRetention leader)
            throws Exception {
        Supplier<TopicState> state = () ->
                new TopicSetup(leader.topics()).inspect(new Topic("out", 1, Topic.Use.SINK), Durability.REPLICATED);
        TopicState before = state.get();
        var change = new AlterConfigOp(
                new ConfigEntry("retention.ms", value),
                value == null ? AlterConfigOp.OpType.DELETE : AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "out"), List.of(change)))
                .all()
                .get();
        Waits.until(
                Duration.ofMinutes(1), Duration.ofMillis(20), () -> !state.get().equals(before));
        leader.heed(state.get());
        Waits.until(
                Duration.ofMinutes(1), Duration.ofMillis(20), () -> state.get().retention() == null);
        leader.heed(state.get());
        return leader.stored()
                .sinkRetentions(JobRecord.read(leader.topics(), "job").orElseThrow())
                .get("out");
    }

    @Test
    void onlyTheVeryTopicsThatALayoutMadeAreLeftToDelete(@TempDir Path dir) throws Exception {
        try (var brokers = LocalBrokers.start(dir.resolve("kafka"), 1);
                Topics kafka = Topics.open(new KafkaConfig(brokers.bootstrap()));
                CheckpointStore store =
                        CheckpointStore.open(dir.resolve("store").toString())) {
            new TopicSetup(kafka)
                    .create(
                            Stream.of("made.2", "remade.2", "live.2")
                                    .map(name -> new Topic(name, 1, Topic.Use.EXCHANGE))
                                    .toList(),
                            Durability.REPLICATED);
            StoredAmendments stored = new StoredAmendments(store);
            TopicIdentity earlier = new TopicIdentity("earlier", 1);
            stored.keepOwnTopics(2, Map.of("made.2", kafka.identify("made.2"), "remade.2", earlier, "gone.2", earlier));

            assertThat(stored.ownTopicsLeft(2, kafka)).containsExactly("made.2");
            assertThat(stored.ownTopicsLeft(3, kafka)).isEmpty();
        }
    }
}
