package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Partition;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class StartSearchTest extends OnSharedBrokers {
    private final String topic = "t-" + UUID.randomUUID();

    @BeforeEach
    void createTopic() {
        Map<String, String> settings =
                Map.of("message.timestamp.type", "CreateTime", "retention.ms", "-1", "segment.ms", "60000");
        AdminCalls.join(brokers.admin
                .createTopics(List.of(new NewTopic(
                                topic, 1, (short) brokers.cluster.bootstrap().split(",", -1).length)
                        .configs(settings)))
                .all());
    }

    private void send(KafkaProducer<String, String> producer, long stampMs) {
        var sent = producer.send(new ProducerRecord<>(topic, 0, stampMs, "key", "value"));
        assertThat(sent).succeedsWithin(Rig.TIMEOUT);
    }

    private KafkaProducer<String, String> inTransaction() {
        KafkaProducer<String, String> producer =
                rig.stockProducer(Map.of("transactional.id", UUID.randomUUID().toString()));
        producer.initTransactions();
        producer.beginTransaction();
        return producer;
    }

    private void awaitEnd(long end) {
        rig.await(() -> brokers.topics.endOffsets(topic).equals(List.of(end)));
    }

    @Test
    void itLooksBeyondASegmentWhoseLateRecordsAreGone() {
        KafkaProducer<String, String> producer = rig.stockProducer(Map.of());
        send(producer, 5_000);
        send(producer, 1_000);
        send(producer, 900_000);
        brokers.trim(new Partition(topic, 0), 1);

        assertThat(StartSearch.firstFrom(brokers.topics, topic, 4_000)).containsExactly(2L);
        assertThat(StartSearch.firstFrom(brokers.topics, topic, 900_001)).containsExactly(3L);
    }

    /// Kafka's own search finds nothing here, which would pass for "all records are older" (KAFKA-21317).
    @Test
    void soDoesTheSearchForWhatToTrim() {
        KafkaProducer<String, String> producer = rig.stockProducer(Map.of());
        send(producer, 5_000);
        send(producer, 1_000);
        send(producer, 900_000);
        brokers.trim(new Partition(topic, 0), 1);

        assertThat(brokers.trimmer.firstFrom(topic, 4_000)).containsExactly(2L);
        assertThat(brokers.trimmer.firstFrom(topic, 900_001)).containsExactly(3L);
    }

    @Test
    void neitherAMarkerNorAnAbortedRecordIsAStart() {
        KafkaProducer<String, String> producer = inTransaction();
        send(producer, 1_000);
        producer.commitTransaction();
        producer.beginTransaction();
        send(producer, 9_000);
        producer.abortTransaction();
        producer.beginTransaction();
        send(producer, 2_000);
        send(producer, 5_000);
        producer.commitTransaction();
        awaitEnd(7);

        assertThat(StartSearch.firstFrom(brokers.topics, topic, 4_000)).containsExactly(5L);
    }

    @Test
    void theStableEndLiesBeforeAnOpenTransaction() {
        send(rig.stockProducer(Map.of()), 1_000);
        send(inTransaction(), 2_000);
        awaitEnd(2);

        assertThat(StartSearch.stableEnds(brokers.topics, topic)).containsExactly(1L);
    }
}
