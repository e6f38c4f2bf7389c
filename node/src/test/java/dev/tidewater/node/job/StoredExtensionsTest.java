package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.internal.graph.Wiring;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class StoredExtensionsTest {
    private record Copying(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings()).sink(params.text("sink", "out"), Codecs.strings());
            if (params.text("sink", "out").equals("more-out")) {
                flow.source("added", Codecs.strings(), Codecs.strings()).sink("more-added", Codecs.strings());
            }
        }
    }

    private final Layout first =
            new Layout(Flow.graphOf(new Copying("job"), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of()));
    private final Wiring grown =
            first.graph().wiring().extendedBy(Flow.graphOf(new Copying("job"), Map.of("sink", "added")));

    private LocalBrokers brokers;
    private KafkaConfig kafka;
    private Topics topics;
    private CheckpointStore store;
    private JobRecord created;

    @BeforeEach
    void create(@TempDir Path dir, @TempDir Path storeDir) throws IOException {
        brokers = LocalBrokers.start(dir, 1);
        kafka = new KafkaConfig(brokers.bootstrap());
        topics = Topics.open(kafka);
        store = CheckpointStore.open(storeDir.toString());
        created = new JobRecord(
                        JobRecord.VERSION,
                        "id",
                        "job",
                        "",
                        Map.of(),
                        first.spec(),
                        Durability.SYNCED,
                        Fencing.MARKER,
                        new TopicSetup(topics).create(first, Durability.SYNCED),
                        storeDir.toString(),
                        null,
                        Map.of(),
                        null,
                        null,
                        null)
                .propose(topics);
    }

    @AfterEach
    void stop() {
        store.close();
        topics.close();
        brokers.close();
    }

    @Test
    void kafkaGetsBackTheRecordAndTheTopics() throws IOException {
        assertThat(seenWith(created).restore()).isFalse();
        seenWith(created.rewired(grown, created.topics())).keep();

        assertThat(seenWith(created).restore()).isTrue();

        assertThat(recorded().wiring()).isEqualTo(grown);
        assertThat(recorded().topics()).containsEntry("added", topics.identify("added"));
        assertThat(seenWith(recorded()).restore()).isFalse();
        writeToAdded();
        assertThat(seenWith(created).restore())
                .as("for a coordinator that comes second")
                .isTrue();
    }

    @Test
    void soItDoesFromACoordinatorThatStillHasThem() throws IOException {
        JobRecord extended = created.rewired(grown, created.topics());
        seenWith(extended).keep();

        assertThat(new StoredExtensions(store, created, seenWith(extended).layout(), kafka).restore())
                .isTrue();
        assertThat(recorded().wiring()).isEqualTo(grown);
    }

    @Test
    void aTopicThatIsLeftKeepsItsRecords() throws IOException {
        JobExtension.make(created, first, grown, kafka, _ -> {});
        JobRecord extended = recorded();
        seenWith(extended).keep();
        writeToAdded();
        created.amend(topics, _ -> created);

        assertThat(seenWith(created).restore()).isTrue();

        assertThat(recorded()).isEqualTo(extended);
        assertThat(topics.endOffsets("added")).containsExactly(1L);
    }

    @Test
    void anotherTopicOfTheSameNameIsNotTakenOver() throws IOException {
        seenWith(created.rewired(grown, Map.of("added", new TopicIdentity("lost", 1))))
                .keep();
        new TopicSetup(topics).create(List.of(new Topic("added", 1, Topic.Use.SINK)), Durability.SYNCED);
        writeToAdded();

        assertThatThrownBy(seenWith(created)::restore).hasMessageContaining("added, which has been written to before");
        assertThat(recorded()).isEqualTo(created);
    }

    @Test
    void aSourceThatHasBeenMadeAgainKeepsItsRecords() throws IOException {
        new TopicSetup(topics).create(List.of(new Topic("added", 1, Topic.Use.SOURCE)), Durability.SYNCED);

        regainSource();
    }

    @Test
    @KnownBug(id = "J-18", failsWith = "has been written to before")
    void soDoesOneWithOtherSettings() throws IOException {
        new TopicSetup(topics).create(List.of(new Topic("added", 1, Topic.Use.SINK)), Durability.REPLICATED);

        regainSource();
    }

    private void regainSource() throws IOException {
        Wiring wider = first.graph().wiring().extendedBy(Flow.graphOf(new Copying("job"), Map.of("sink", "more-out")));
        seenWith(created.rewired(wider, Map.of("added", new TopicIdentity("lost", 1))))
                .keep();
        writeToAdded();

        assertThat(seenWith(created).restore()).isTrue();

        assertThat(recorded().topics()).containsEntry("added", topics.identify("added"));
        assertThat(topics.endOffsets("added")).containsExactly(1L);
    }

    private StoredExtensions seenWith(JobRecord job) {
        return new StoredExtensions(store, job, new Layout(job.wired(first.graph()), job.spec()), kafka);
    }

    private JobRecord recorded() {
        return JobRecord.read(topics, "job").orElseThrow();
    }

    private void writeToAdded() {
        try (BlockingLog log = new BlockingLog(topics)) {
            log.append(new Partition("added", 0), new byte[] {1});
        }
    }
}
