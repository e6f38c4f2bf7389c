package dev.tidewater.node.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.core.schema.SchemaFact.GivenUp;
import dev.tidewater.core.schema.SchemaFact.Known;
import dev.tidewater.internal.registry.SchemaText;
import dev.tidewater.internal.registry.Schemas;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SchemaLogTest {
    private static final SchemaText TEXT = SchemaText.of(SchemaText.AVRO, "\"long\"");

    @TempDir
    Path dir;

    private SchemaLog logOf(Topics topics, String job) {
        JobSpec spec = new JobSpec(1, 1, 1, 1, "secret", Map.of());
        JobRecord record = new JobRecord(
                1,
                job,
                "job",
                "",
                Map.of(),
                spec,
                Durability.SYNCED,
                Fencing.MARKER,
                Map.of(),
                "",
                null,
                Map.of(),
                null,
                null,
                null);
        return new SchemaLog(topics, record, dir.resolve("store").toString());
    }

    private List<SchemaFact> settleAfresh(Topics topics, SchemaFact... proposals) throws IOException {
        try (SchemaLog log = logOf(topics, "id")) {
            return log.settle(List.of(proposals)).facts();
        }
    }

    @Test
    void rivalLeadersAgreeAndNeitherKafkaNorTheStoreAloneCanUndoAFact() throws Exception {
        CheckpointStore.open(dir.resolve("store").toString()).close();
        try (var brokers = LocalBrokers.start(dir.resolve("kafka"), 1);
                Topics topics = Topics.open(new KafkaConfig(brokers.bootstrap(), Map.of()));
                SchemaLog deposed = logOf(topics, "id");
                SchemaLog leader = logOf(topics, "id");
                SchemaLog restored = logOf(topics, "other")) {
            restored.settle(List.of(new GivenUp(2, "")));
            deposed.settle(List.of(new GivenUp(1, "")));
            leader.settle(List.of(new Known(2, TEXT)));
            List<SchemaFact> settled = List.of(new GivenUp(1, ""), new Known(2, TEXT));
            assertThat(deposed.settle(List.of(new GivenUp(2, ""))).facts()).isEqualTo(settled);

            Path files = dir.resolve("store/schemas");
            Files.delete(files.resolve("id.given-up-1-.1"));
            Files.writeString(files.resolve("id.id-2.1"), "damaged");
            assertThat(settleAfresh(topics)).isEqualTo(settled);

            new TopicSetup(topics).delete(List.of(Schemas.topicOf("job")));
            assertThat(settleAfresh(topics, new Known(1, TEXT), new GivenUp(2, "")))
                    .containsExactly(new GivenUp(1, ""), new Known(1, TEXT, List.of("")), new Known(2, TEXT));
        }
    }
}
