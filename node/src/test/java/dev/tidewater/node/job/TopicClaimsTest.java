package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.Topics;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopicClaimsTest {
    private record Copying(String name, String source, String sink) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var text = Codecs.strings();
            flow.source(source, text, text).sink(sink, text);
            flow.bridge("feed", text, text).sink(name + "-fed", text);
        }
    }

    private record Bridging(String name, String topic) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.bridge(topic, Codecs.strings(), Codecs.strings()).sink("audited", Codecs.strings());
        }
    }

    @Test
    void aNewJobKeepsOffWhatOthersHaveLeftOrAreTaking(@TempDir Path dir) throws Exception {
        try (var brokers = LocalBrokers.start(dir, 1);
                Topics kafka = Topics.open(new KafkaConfig(brokers.bootstrap()))) {
            fill(Map.of("bootstrap.servers", brokers.bootstrap()));
            assertThatThrownBy(() -> check(kafka, "a", "used", "out")).hasMessageContaining("an earlier job added");
            assertThatThrownBy(() -> check(kafka, "a", "trimmed", "out")).hasMessageContaining("its first records");
            assertThatThrownBy(() -> check(kafka, "again", "new", "out"))
                    .hasMessageContaining("again.bridge.feed, which has been written to");
            assertThatCode(() -> check(kafka, "first", "filled", "out")).doesNotThrowAnyException();
            assertThatThrownBy(() -> TopicClaims.checkAdded(
                            kafka, bridging("feed"), List.of(new Topic("filled", 2, Topic.Use.SOURCE))))
                    .hasMessageContaining("adds the topic filled, which has been written to");
            assertThatThrownBy(() -> check(kafka, "second", "new", "out"))
                    .hasMessageContaining("out belongs to the job 'first'");
            assertThatCode(() -> check(kafka, "first", "filled", "out")).doesNotThrowAnyException();
        }
    }

    @Test
    void aNewJobSaysHowABridgeKeepsTimeUnlessBrokersStampItsTopic(@TempDir Path dir) throws Exception {
        try (var brokers = LocalBrokers.start(dir, 1);
                Admin admin = Admin.create(Map.of("bootstrap.servers", brokers.bootstrap()));
                Topics kafka = Topics.open(new KafkaConfig(brokers.bootstrap()))) {
            NewTopic stamped =
                    new NewTopic("stamped", 1, (short) 1).configs(Map.of("message.timestamp.type", "LogAppendTime"));
            admin.createTopics(List.of(stamped, new NewTopic("plain", 1, (short) 1)))
                    .all()
                    .get();

            assertThatThrownBy(() -> BridgeChoices.demand(bridging("plain").graph(), kafka))
                    .hasMessageContainingAll("bridge of plain", "BridgeTime.ownTimestamps(", "BridgeTime.arrival()");
            assertThatCode(() -> BridgeChoices.demand(bridging("stamped").graph(), kafka))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void aNewJobMayBridgeAnothersSourceButNotItsCopies() {
        JobRecord other = new JobRecord(
                JobRecord.VERSION,
                "id",
                "toll",
                "",
                Map.of(),
                specBridging("feed"),
                Durability.SYNCED,
                Fencing.MARKER,
                Map.of("feed", new TopicIdentity("a", 1), "toll.bridge.crossings", new TopicIdentity("b", 2)),
                "",
                null,
                Map.of(),
                null,
                null,
                null);

        assertThatThrownBy(() -> TopicClaims.checkApart(bridging("toll.bridge.feed"), other))
                .hasMessageContaining("Bridge feed itself");
        assertThatCode(() -> TopicClaims.checkApart(bridging("toll.bridge.crossings"), other))
                .doesNotThrowAnyException();
        assertThat(TopicClaims.bridgedFrom(other, bridging("toll.bridge.crossings")))
                .containsExactly("toll.bridge.crossings");
        assertThat(TopicClaims.bridgedFrom(other, bridging("feed"))).isEmpty();
    }

    private static Layout bridging(String topic) {
        return new Layout(Flow.graphOf(new Bridging("audit", topic), Map.of()), specBridging(topic));
    }

    private static JobSpec specBridging(String topic) {
        return new JobSpec(2, 2, 1, 1, "secret", Map.of(topic, List.of(0L)));
    }

    private static void fill(Map<String, Object> settings) throws Exception {
        List<String> names = List.of("used", "trimmed", "filled", "again.bridge.feed");
        byte[] key = {'a'}; // At home in the first of two partitions.
        try (Admin admin = Admin.create(settings);
                var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            admin.createTopics(names.stream()
                            .map(name -> new NewTopic(name, 2, (short) 1))
                            .toList())
                    .all()
                    .get();
            for (String name : names) {
                producer.send(new ProducerRecord<>(name, 1, key, key)).get();
            }
            byte[] origin = new byte[20];
            origin[0] = 1; // The version. Then stage 0, lane 1, offset 0 and a signature.
            origin[2] = 1;
            var copy = new ProducerRecord<>("used", 0, key, key);
            copy.headers().add("tidewater.origin", origin);
            producer.send(copy).get();
            admin.deleteRecords(Map.of(new TopicPartition("trimmed", 1), RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
        }
    }

    private static void check(Topics kafka, String job, String source, String sink) {
        TopicClaims.checkFree(
                kafka,
                new Layout(Flow.graphOf(new Copying(job, source, sink), Map.of()), specBridging("feed")),
                List.of());
    }
}
