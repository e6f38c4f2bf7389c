package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Partition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// One of Tidewater's own brokers, which takes only sequence 0 from a producer that it has forgotten.
@Tag("slow")
class ForgottenProducerTest {
    private static final Duration SOON = Duration.ofMillis(100);

    private static Brokers brokers;
    private final Rig rig = new Rig(brokers);

    @BeforeAll
    static void startBroker() {
        brokers = new Brokers(1, Map.of("producer.id.expiration.check.interval.ms", "50"), Map.of());
    }

    @AfterAll
    static void stopBroker() {
        brokers.close();
    }

    @AfterEach
    void closeRig() {
        rig.close();
    }

    @Test
    void aWriterNumbersItsBatchesAnew() {
        Partition partition = rig.partition();
        KafkaLog writer = rig.open();
        for (String round : List.of("a", "b", "c")) {
            rig.write(writer, partition, round + 1, round + 2);
            rig.write(writer, partition, round + 3);
            rig.forgetProducers(partition, SOON);
        }
        assertThat(rig.readAll(writer, partition, 0))
                .containsExactly("a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3");
    }

    /// Had it gone on from 0, the late request would have had the very next sequence.
    @Test
    void aWriterRetiresIfTheBatchIsInDoubt() throws IOException {
        Partition partition = rig.partition();
        try (LossyLink link = new LossyLink(brokers.config)) {
            KafkaLog writer = rig.open(link.config);
            rig.write(writer, partition, "first");
            link.lose(LossyLink.Direction.REQUESTS);
            Rig.append(writer.appender(partition), "held up");
            rig.await(() -> link.hasLost("held up"));
            rig.freeze(writer);
            rig.forgetProducers(partition, SOON);
            link.mend();
            rig.thaw(writer);

            assertThat(rig.tryWrite(writer, partition)).isFalse();
            assertThat(writer.failure()).contains("forgotten this writer");
            link.deliverLate("held up");
            assertThat(rig.readAll(rig.open(), partition, 0)).containsExactly("first");
        }
    }

    @Test
    void javasProducerGoesOnWithEachRecordOnce() {
        Partition partition = rig.partition();
        var producer = rig.stockProducer(Map.of("batch.size", 0));
        for (List<String> round :
                List.of(Rig.numbers(16).subList(0, 8), Rig.numbers(16).subList(8, 16))) {
            round.forEach(value -> {
                var _ = producer.send(new ProducerRecord<>(partition.topic(), value));
            });
            producer.flush();
            rig.forgetProducers(partition, SOON);
        }
        assertThat(rig.readAll(rig.open(), partition, 0)).isEqualTo(Rig.numbers(16));
    }
}
