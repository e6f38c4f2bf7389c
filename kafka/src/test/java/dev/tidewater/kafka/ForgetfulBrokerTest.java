package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.core.log.Lease;
import dev.tidewater.core.log.Partition;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// One stock broker that forgets producers long before it closes their connections, and then takes any sequence.
@Tag("slow")
class ForgetfulBrokerTest {
    private static Brokers brokers;
    private final Rig rig = new Rig(brokers);

    @BeforeAll
    static void startBroker() {
        brokers = new Brokers(1, Map.of("producer.id.expiration.check.interval.ms", "50"), Map.of());
        brokers.cluster.kill(0);
        brokers.cluster.startAsStockKafka(0);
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
    void anExpiryThatAConnectionCanOutlastIsRefusedAndIsNoticedByALogThatIsOpen() {
        KafkaLog log = rig.open();
        rig.setProducerExpiry(Duration.ofMinutes(11));
        FenceSelfTest.checkMemory(brokers.config);
        rig.await(() -> log.fenceMemory().equals(new FenceMemory(660_000, 600_000)));

        rig.setProducerExpiry(Duration.ofMillis(659_999));
        assertThatThrownBy(() -> FenceSelfTest.choose(brokers.config, "job"))
                .hasMessageContainingAll("producer.id.expiration.ms is 659999", "at least 660000");
        KafkaConfig hopeful = brokers.config.withProperty(KafkaConfig.BROKER_EXPIRY_MS, "86400000");
        assertThatThrownBy(() -> FenceSelfTest.checkMemory(hopeful)).hasMessageContaining("is 659999");
        rig.await(() -> log.fenceMemory().keptMs() == 659_999);
    }

    @Test
    void aLateRequestLandsOnceThoughTheExpiryWasLoweredUnderItsWriter() throws IOException {
        assertThat(sinkAfterALateRequest(Duration.ofMinutes(5), false)).containsExactly("first", "held up");
    }

    /// This breaks an assumption of the guarantees. The copy has the same bytes, and so an ordinal that shows it.
    @Test
    void aLateRequestLandsAsAnExactRepeatIfTheExpiryIsLoweredWhileItIsUnderWay() throws IOException {
        assertThat(sinkAfterALateRequest(Duration.ofDays(1), true)).containsExactly("first", "held up", "held up");
    }

    /// @param expiry the brokers' while the writer decides whether to send the batch again
    private List<String> sinkAfterALateRequest(Duration expiry, boolean isSentAgain) throws IOException {
        Partition partition = rig.partition();
        try (LossyLink link = new LossyLink(brokers.config)) {
            KafkaLog writer = rig.open(link.config);
            var _ = new Standing(writer.appender(partition));
            rig.write(writer, partition, "first");
            rig.setProducerExpiry(expiry);
            link.lose(LossyLink.Direction.REQUESTS);
            Rig.append(writer.appender(partition), "held up");
            rig.await(() -> link.hasLost("held up"));
            link.mend();
            assertThat(rig.tryWrite(writer, partition))
                    .as("whether it is sent again")
                    .isEqualTo(isSentAgain);
            rig.freeze(writer);
            KafkaLog reader = rig.open();
            assertThat(rig.readAll(reader, partition, 0))
                    .isEqualTo(isSentAgain ? List.of("first", "held up") : List.of("first"));

            rig.forgetProducers(partition, Duration.ofMillis(100));
            link.deliverLate("held up");

            return rig.readAll(reader, partition, 0);
        }
    }

    /// A partition that is added during the sleep stands for any news of the cluster, such as a ledger's new leader.
    @Test
    void anExchangesLeaseIsAskedForOnlyOnceANewConnectionsBrokerHasToldItsNews() {
        Partition exchange = rig.partition();
        String topic = exchange.topic();
        KafkaConfig config = brokers.config
                .withTopics(Map.of(topic, brokers.topics.identify(topic)))
                .withGrowing(Set.of(topic));
        KafkaLog sleeper = rig.open(config);
        Set<Integer> seen = new HashSet<>();
        sleeper.appender(exchange).gate(_ -> {
            seen.add(sleeper.partitions(topic));
            return true;
        });
        rig.await(() -> sleeper.partitions(topic) == 1);
        rig.freeze(sleeper);
        AdminCalls.join(brokers.admin
                .createPartitions(Map.of(topic, NewPartitions.increaseTo(2)))
                .all());
        KafkaLog awake = rig.open(config);
        rig.await(() -> awake.partitions(topic) == 2);

        rig.thaw(sleeper);
        rig.write(sleeper, exchange, "late");

        assertThat(seen).containsExactly(2);
    }
}
