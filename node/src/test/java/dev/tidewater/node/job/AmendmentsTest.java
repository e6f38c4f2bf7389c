package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.Topics;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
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
}
