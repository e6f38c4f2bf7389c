package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.core.log.Lease;
import dev.tidewater.core.log.Partition;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// One broker that forgets producers long before it closes their connections.
class ForgetfulBrokerTest {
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
        rig.setProducerExpiry(Duration.ofDays(1));
        rig.close();
    }

    @Test
    void aSleeperSendsNothingOverAConnectionThatIsStillOpen() {
        Partition partition = rig.partition();
        KafkaLog sleeper = rig.open();
        Standing standing = new Standing(sleeper.appender(partition));
        rig.write(sleeper, partition, "early");
        rig.freeze(sleeper);
        Rig.append(sleeper.appender(partition), "late");
        standing.evict();
        KafkaLog fencer = rig.open();
        rig.join(fencer.fence(partition, sleeper.producerId()));
        rig.forgetProducers(partition, Duration.ofMillis(Lease.TERM_MS));

        rig.thaw(sleeper);
        rig.await(() -> standing.isAwaited() || sleeper.appender(partition).acknowledged() > 1);
        rig.runFor(Duration.ofMillis(200));
        assertThat(rig.readAll(fencer, partition, 0)).containsExactly("early");

        standing.restore();
        assertThat(rig.tryWrite(sleeper, partition))
                .as("the broker takes the batch")
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"REQUESTS,true", "ANSWERS,true", "REQUESTS,false", "ANSWERS,false"})
    void aBatchInDoubtLandsOnceThoughItsProducerWasForgotten(LossyLink.Direction lost, boolean isSink)
            throws IOException {
        Partition partition = rig.partition();
        KafkaLog other = rig.open();
        try (LossyLink link = new LossyLink(brokers.config)) {
            KafkaLog writer = rig.open(link.config);
            if (isSink) {
                var _ = new Standing(writer.appender(partition));
            } else {
                writer.appender(partition).neverRepeat();
            }
            rig.write(writer, partition, "first");
            rig.write(other, partition, "other");
            link.lose(lost);
            Rig.append(writer.appender(partition), "in doubt");
            rig.await(() -> link.lostBytes() > 0);
            rig.freeze(writer);
            rig.forgetProducers(partition, Duration.ofMillis(100));
            link.mend();

            rig.thaw(writer);
            rig.write(writer, partition, "last");
            assertThat(rig.readAll(other, partition, 0)).containsExactly("first", "other", "in doubt", "last");
        }
    }

    @Test
    void tooShortAnExpiryIsRefusedAndIsNoticedByALogThatIsOpen() {
        KafkaLog log = rig.open();
        rig.await(() -> log.fenceMemory().equals(FenceMemory.KAFKA_DEFAULTS));

        rig.setProducerExpiry(Duration.ofMillis(9_999));
        assertThatThrownBy(() -> FenceSelfTest.choose(brokers.config, "job"))
                .hasMessageContainingAll("producer.id.expiration.ms is 9999", "at least 10000");
        rig.await(() -> log.fenceMemory().keptMs() == 9_999);
    }
}
