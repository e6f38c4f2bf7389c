package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.kafka.ScriptedBroker.Belief;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A broker that is slow to take connections, belongs to another cluster, offers little, or has tiered storage.
class OddBrokersTest {
    private static final Partition PARTITION = new Partition(ScriptedBroker.TOPIC, 0);

    private ScriptedBroker broker;
    private KafkaConfig config;

    @BeforeEach
    void start() throws IOException {
        List<ScriptedBroker> cluster = new CopyOnWriteArrayList<>();
        broker = new ScriptedBroker(cluster, new Belief(0, 4, List.of(0), 1, 1));
        cluster.add(broker);
        config = new KafkaConfig(broker.address());
    }

    @AfterEach
    void stop() throws IOException {
        broker.close();
    }

    @Test
    void aConnectionKeepsItsPlaceInTheBrokersQueueWhenItsCallsAreGivenUp() {
        broker.admission = new CompletableFuture<>();
        try (Network network =
                networkWith(Map.of("request.timeout.ms", "400", "socket.connection.setup.timeout.ms", "3600000"))) {
            assertThat(List.of(isAnswered(network), isAnswered(network))).containsOnly(false);
            broker.admission.complete(null);
            assertThat(broker.connections).hasValueLessThanOrEqualTo(1);
            assertThat(Stream.generate(() -> isAnswered(network)).limit(100).anyMatch(is -> is))
                    .isTrue();
        }
    }

    @Test
    void aLogThatHasComeThroughTheBrokersQueueSaysSoUntilItStopsAdvancing() {
        try (KafkaLog log = KafkaLog.open(config)) {
            broker.admission = new CompletableFuture<Void>().completeOnTimeout(null, 6, TimeUnit.SECONDS);
            CompletableFuture<Long> end = log.endOffset(PARTITION);
            assertThat(join(log, end)).isEqualTo(1);
            assertThat(log.isQueuingForBroker()).isTrue();
            log.await("the end of the excuse", Rig.TIMEOUT, () -> !log.isQueuingForBroker());
        }
    }

    @Test
    void aSlowLinkOrAShortWaitIsNoQueue() {
        Dialer dialer = new Dialer(new ConnectionSettings(config), new LoopTime());
        dialer.onGreeted(6 * LoopTime.SECOND, LoopTime.SECOND);
        dialer.onGreeted(900 * LoopTime.MS, LoopTime.MS);
        assertThat(dialer.isQueuing()).isFalse();
        dialer.onGreeted(2 * LoopTime.SECOND, LoopTime.MS);
        assertThat(dialer.isQueuing()).isTrue();
    }

    @Test
    void noSocketIsOpenedDuringTheBackOffAndNoCallWaitsForItsEnd() {
        try (Network network = networkWith(Map.of(
                "reconnect.backoff.ms",
                "3600000",
                "request.timeout.ms",
                "3600000",
                KafkaConfig.CLUSTER_ID,
                "another"))) {
            assertThat(Stream.generate(() -> isAnswered(network)).limit(5)).containsOnly(false);
            assertThat(broker.connections).hasValue(1);
        }
    }

    @Test
    void anotherClusterAtALeadersAddressIsAskedNothing() {
        try (KafkaLog log = KafkaLog.open(config)) {
            broker.clusterId = "another";
            CompletableFuture<Long> end = log.endOffset(PARTITION);
            log.await("a failure", Rig.TIMEOUT, () -> end.isDone() || log.connectionFailure() != null);
            assertThat(log.connectionFailure()).contains("cluster another, and the job's is own");
            assertThat(broker.offsetRequests).hasValue(0);

            broker.clusterId = "own";
            assertThat(join(log, end)).isEqualTo(1);
            assertThat(log.connectionFailure()).isNull();
        }
    }

    @Test
    void servicesThatCannotWorkAreRefusedByName() {
        broker.clusterId = "redpanda.1234";
        assertThatThrownBy(() -> KafkaLog.open(config))
                .isInstanceOf(UnsupportedVersionException.class)
                .hasMessageContaining("Redpanda");
        broker.newest = Map.of(ApiKeys.FETCH, 6, ApiKeys.METADATA, 5);
        assertThatThrownBy(() -> KafkaLog.open(config))
                .isInstanceOf(UnsupportedVersionException.class)
                .hasMessageContainingAll("Metadata versions 10 to 12, Fetch version 13", "Event Hubs");
        assertThat(broker.connections).hasValue(2);
    }

    @Test
    void aSlowRemoteTierIsReadAndIsNeitherAHoleNorALoss() {
        broker.remoteReadMs = 700;
        try (KafkaLog log = KafkaLog.open(config)) {
            Landmark seen;
            try (LogReader reader = log.read(PARTITION, 0, Isolation.COMMITTED)) {
                log.await("the record", Rig.TIMEOUT, () -> reader.peek() != null);
                assertThat(requireNonNull(reader.peek()).value().toArray()).containsExactly(7);
                seen = requireNonNull(reader.landmark());
            }
            assertThat(join(log, log.landmarks().isLost(new Sighting(PARTITION, seen))))
                    .isFalse();
            assertThat(join(log, log.landmarks().at(PARTITION, 0))).contains(seen);
        }
    }

    private Network networkWith(Map<String, String> properties) {
        return new Network(new KafkaConfig(broker.address(), properties), new LoopTime());
    }

    private boolean isAnswered(Network network) {
        CompletableFuture<Boolean> outcome =
                new CompletableFuture<Boolean>().orTimeout(Rig.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        network.broker(Utils.getHost(broker.address()), Utils.getPort(broker.address()))
                .control
                .submit(new Call<>(
                        Api.PRODUCER_ID,
                        ProducerIdentity.request(null),
                        _ -> outcome.complete(true),
                        () -> outcome.complete(false)));
        while (!outcome.isDone()) {
            network.startWaiting();
            network.receive(LoopTime.MS);
            var _ = network.check();
        }
        return outcome.join();
    }

    private static <T> T join(KafkaLog log, CompletableFuture<T> answer) {
        log.await("an answer", Rig.TIMEOUT, answer::isDone);
        return answer.join();
    }
}
