package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.DeadReplica;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.ScriptedBroker.Belief;
import dev.tidewater.kafka.replicas.Ends;
import dev.tidewater.kafka.replicas.SlowBrokers;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Broker 0 leads, as far as it ever learns, and the log has had an answer from it.
@Tag("slow")
class DeposedLeaderTest {
    private static final Partition PARTITION = new Partition(ScriptedBroker.TOPIC, 0);

    private final List<ScriptedBroker> brokers = new CopyOnWriteArrayList<>();
    private KafkaLog log;

    @BeforeEach
    void start() throws IOException {
        for (int id = 0; id < 3; id++) {
            brokers.add(new ScriptedBroker(brokers, new Belief(0, 4, List.of(0, 1, 2), 10, 11)));
        }
        log = KafkaLog.open(new KafkaConfig(brokers.getFirst().address()));
        assertThat(join(log.leadersEnd(PARTITION))).isEqualTo(11);
    }

    @AfterEach
    void stop() throws IOException {
        log.close();
        for (ScriptedBroker broker : brokers) {
            broker.close();
        }
    }

    @Test
    void aBridgeIsToldTheEndOfTheNewLeader() {
        elect(1, 2);
        assertThat(join(log.leadersEnd(PARTITION))).isEqualTo(21);
    }

    @Test
    void aScanIsToldWhatTheNewLeaderHasReplicated() {
        elect(1, 2);
        assertThat(join(log.provenEnd(PARTITION))).isEqualTo(20);
    }

    @Test
    void aFollowerThatWasCutOffWithTheOldLeaderProvesNothing() {
        elect(2);
        assertThat(join(log.leadersEnd(PARTITION))).isEqualTo(21);
    }

    /// It says "not the leader", just as a follower does that confirms the epoch.
    @Test
    void aBrokerThatNoLongerHasThePartitionProvesNothing() {
        brokers.get(2).isReplica = false;
        int before = brokers.get(2).offsetRequests.get();
        CompletableFuture<Long> end = log.provenEnd(PARTITION);
        log.await(
                "an answer or more questions",
                Rig.TIMEOUT,
                () -> end.isDone() || brokers.get(2).offsetRequests.get() > before + 3);
        assertThat(end).isNotDone();
    }

    @Test
    void theProbeOfSlowBrokersNeedsNoBrokersPermission() {
        try (ReplicaProbe probe =
                new ReplicaProbe(new KafkaConfig(brokers.getFirst().address()), List.of(ScriptedBroker.TOPIC))) {
            Map<Integer, Map<Partition, Long>> told = new HashMap<>();
            log.await("all brokers' answers", Rig.TIMEOUT, () -> {
                probe.round(probe.map(Set.of()), SlowBrokers.ROUND).answers().stream()
                        .filter(ends -> ends.kind() == Ends.Kind.OWN)
                        .forEach(ends -> told.put(ends.broker(), ends.offsets()));
                return told.size() == brokers.size();
            });
            assertThat(told.values()).containsOnly(Map.of(PARTITION, 11L));
        }
    }

    @Test
    void aSilentReplicaIsWaitedForUntilItIsOutOfSync() throws IOException {
        brokers.get(2).close();
        int before = brokers.getFirst().offsetRequests.get();
        CompletableFuture<Long> end = log.leadersEnd(PARTITION);
        log.await(
                "the question",
                Rig.TIMEOUT,
                () -> brokers.getFirst().offsetRequests.get() > before);
        assertThat(join(log.endOffset(PARTITION))).isEqualTo(10);
        assertThat(end).isNotDone();
        brokers.forEach(broker -> broker.belief = new Belief(0, 4, List.of(0, 1), 10, 11));
        brokers.forEach(broker -> broker.fenced = Set.of(2));
        assertThat(join(end)).isEqualTo(11);
    }

    @Test
    void aLogKnowsWhetherAllBrokersStillAnswerIt() throws IOException {
        var _ = log.endOffset(new Partition("unknown", 0));
        log.await("all brokers' answers", Rig.TIMEOUT, () -> log.hasHeardAllBrokers(3_000));
        brokers.get(2).close();
        log.await("one's silence", Rig.TIMEOUT, () -> !log.hasHeardAllBrokers(3_000));
    }

    @Test
    void aLogThatNeedsNoBrokerFindsOutWhichOneIsSilent() throws IOException {
        brokers.get(2).close();
        List<String> closed = List.of(brokers.get(2).address());
        try (KafkaLog idle = KafkaLog.open(new KafkaConfig(brokers.getFirst().address()))) {
            idle.await(
                    "the others' answers",
                    Rig.TIMEOUT,
                    () -> idle.silentBrokers().equals(closed));
            assertThat(idle.stalledMs()).isZero();
        }
    }

    /// A stall gets a worker evicted, which is no help if the follower is lost to everybody.
    @Test
    void aSilentFollowerIsAStallOnceKafkaHasHadTimeToDropIt() throws IOException {
        brokers.get(2).close();
        long askedNs = System.nanoTime();
        CompletableFuture<Long> end = log.leadersEnd(PARTITION);
        log.await("a stall", Duration.ofSeconds(45), () -> log.stalledMs() > 0);
        assertThat(Duration.ofNanos(System.nanoTime() - askedNs)).isGreaterThanOrEqualTo(Duration.ofSeconds(20));
        assertThat(end).isNotDone();
        assertThat(log.silentFollowers()).containsExactly(brokers.get(2).address());
        assertThat(log.silentBrokers()).contains(brokers.get(2).address());
        brokers.forEach(broker -> broker.belief = new Belief(0, 4, List.of(0, 1), 10, 11));
        brokers.forEach(broker -> broker.fenced = Set.of(2));
        assertThat(join(end)).isEqualTo(11);
        assertThat(log.stalledMs()).isZero();
        assertThat(log.silentFollowers()).isEmpty();
    }

    /// The silent one may know of a later leader, whose log is longer.
    @Test
    void aShortLogIsNoLossWhileALiveBrokerIsSilentAndThatOneIsNamed() throws IOException {
        brokers.getFirst().batches = List.of(new byte[0]);
        brokers.get(2).close();
        LogReader reader = log.read(PARTITION, 50, Log.Isolation.COMMITTED);

        log.await("its silence", Rig.TIMEOUT, () -> !log.silentBrokers().isEmpty());

        assertThat(reader.peek()).isNull();
        log.await(
                "its name", Duration.ofSeconds(20), () -> !log.silentFollowers().isEmpty());
        assertThat(log.silentFollowers()).containsExactly(brokers.get(2).address());
        brokers.forEach(broker -> broker.fenced = Set.of(2));
        log.await("the loss", Rig.TIMEOUT, () -> !log.landmarks().losses().isEmpty());
    }

    /// Kafka goes on listing the follower as alive and in sync, so this log alone is cut off from it.
    @Test
    @KnownBug(id = "ends-2", failsWith = "an end, or a stall that has another worker take over")
    void aLogThatNamesASilentFollowerDoesNotJustGoOnWaiting() throws IOException {
        brokers.get(2).close();
        CompletableFuture<Long> end = log.leadersEnd(PARTITION);
        log.await(
                "the follower's name",
                Rig.TIMEOUT,
                () -> end.isDone() || !log.silentFollowers().isEmpty());

        assertThat(end.isDone() || log.stalledMs() > 0)
                .as("an end, or a stall that has another worker take over")
                .isTrue();
    }

    /// Broker 2 would give the election away if it were asked for its metadata, which it is every third time.
    @Test
    void aSuccessorThatJoinedTheInSyncReplicasLateIsAskedToo() {
        Belief before = new Belief(0, 4, List.of(0, 1), 10, 11);
        brokers.forEach(broker -> broker.belief = before);
        brokers.get(2).described = before;
        log.close();
        log = KafkaLog.open(new KafkaConfig(brokers.getFirst().address()));
        assertThat(join(log.leadersEnd(PARTITION))).isEqualTo(11);
        elect(2);
        int asked = brokers.get(2).offsetRequests.get();
        CompletableFuture<Long> end = log.leadersEnd(PARTITION);
        log.await(
                "an answer or a question",
                Rig.TIMEOUT,
                () -> end.isDone() || brokers.get(2).offsetRequests.get() > asked);
        brokers.get(2).described = null;

        assertThat(join(end))
                .as("the end after an election that the named replicas have missed")
                .isEqualTo(21);
    }

    /// Broker 0 has been cut off ever since it was the only replica in sync. The two others may have gone on.
    @Test
    void twoSilentReplicasAreWaitedForThoughTheyAreOutOfSync() throws IOException {
        brokers.getFirst().belief = new Belief(0, 4, List.of(0), 10, 11);
        brokers.get(1).close();
        brokers.get(2).close();
        log.await(
                "the replicas' absence",
                Rig.TIMEOUT,
                () -> log.replicaMap().partitions().values().stream()
                        .anyMatch(replicas -> replicas.inSync().equals(Set.of(0))));

        CompletableFuture<Long> end = log.leadersEnd(PARTITION);
        log.await(
                "an answer or a wait",
                Rig.TIMEOUT,
                () -> end.isDone() || !log.silentFollowers().isEmpty());
        assertThat(end).isNotDone();
        assertThat(log.silentFollowers())
                .containsExactlyInAnyOrder(
                        brokers.get(1).address(), brokers.get(2).address());

        for (int id : List.of(1, 2)) {
            brokers.set(id, new ScriptedBroker(brokers, new Belief(2, 5, List.of(1, 2), 20, 21)));
        }
        assertThat(join(end)).isEqualTo(21);
    }

    /// A scan needs only what two replicas have, so its answer shows that the bridge's has had its time.
    @Test
    void aBridgeWaitsForALiveReplicaThatMayBeTheOnlyOneWithARecord() throws IOException {
        brokers.forEach(broker -> broker.belief = new Belief(0, 4, List.of(0, 1), 10, 11));
        brokers.get(2).close();
        assertThat(join(log.provenEnd(PARTITION))).isEqualTo(10);

        CompletableFuture<Long> end = log.leadersEnd(PARTITION);
        assertThat(List.of(join(log.provenEnd(PARTITION)), join(log.provenEnd(PARTITION))))
                .containsOnly(10L);
        brokers.set(2, new ScriptedBroker(brokers, new Belief(2, 5, List.of(2), 20, 21)));

        assertThat(join(end)).isEqualTo(21);
    }

    /// Broker 2 leads alone and has taken records, as a `min.insync.replicas` of 1 allows. The others list it as dead.
    @Test
    void aBridgeWaitsForAReplicaThatIsListedAsDeadAndAloneHasARecord() {
        listAsDead(1);
        brokers.get(2).described = brokers.getFirst().belief;
        elect(2);

        CompletableFuture<Long> end = log.leadersEnd(PARTITION);
        log.await(
                "an answer or a wait",
                Rig.TIMEOUT,
                () -> end.isDone() || !log.awaitedDead().isEmpty());
        brokers.get(2).described = null;
        brokers.forEach(broker -> broker.fenced = Set.of());

        assertThat(join(end))
                .as("the end of a partition whose leader is listed as dead")
                .isEqualTo(21);
    }

    @Test
    void onlyABridgeWaitsForItAndOnlyUntilTheTopicIsKnownToNeedTwoReplicas() {
        listAsDead(null);
        CompletableFuture<Long> end = log.leadersEnd(PARTITION);
        assertThat(join(log.provenEnd(PARTITION))).isEqualTo(10);
        log.await(
                "an answer or a wait",
                Rig.TIMEOUT,
                () -> end.isDone() || !log.awaitedDead().isEmpty());
        assertThat(log.awaitedDead()).containsExactly(new DeadReplica(ScriptedBroker.TOPIC, 2));

        brokers.forEach(broker -> broker.minInSync = 2);

        assertThat(join(end)).isEqualTo(11);
        assertThat(log.awaitedDead()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aTopicThatNeedsOneReplicaHoldsNoBridgeUpWhileAllAnswer(int replicas) throws IOException {
        while (brokers.size() > replicas) {
            brokers.removeLast().close();
        }
        List<Integer> all = IntStream.range(0, replicas).boxed().toList();
        brokers.forEach(broker -> broker.belief = new Belief(0, 4, all, 10, 11));
        brokers.forEach(broker -> broker.minInSync = 1);
        reopen();
        assertThat(join(log.leadersEnd(PARTITION))).isEqualTo(11);
    }

    /// Broker 2 is out of sync and fenced, as far as the log ever hears.
    private void listAsDead(@Nullable Integer minInSync) {
        for (ScriptedBroker broker : brokers) {
            broker.belief = new Belief(0, 4, List.of(0, 1), 10, 11);
            broker.fenced = Set.of(2);
            broker.minInSync = minInSync;
        }
        reopen();
    }

    private void reopen() {
        log.close();
        log = KafkaLog.open(new KafkaConfig(brokers.getFirst().address()));
    }

    @Test
    void partitionsAreNotCountedWithoutABrokerThatMayLeadANewOne() throws IOException {
        brokers.get(2).close();
        for (int round = 0; round < 3; round++) {
            assertThat(isCounted()).isFalse();
            assertThat(join(log.endOffset(PARTITION))).isEqualTo(10);
        }

        brokers.set(2, new ScriptedBroker(brokers, brokers.getFirst().belief));
        log.await("the count", Rig.TIMEOUT, this::isCounted);
    }

    private boolean isCounted() {
        log.recountPartitions();
        return log.partitionsAgeMs(ScriptedBroker.TOPIC) < Duration.ofDays(1).toMillis();
    }

    @Test
    void aJobsCreationIsToldWhatTheNewLeaderHasReplicated() {
        try (Topics topics = Topics.open(new KafkaConfig(brokers.getFirst().address()));
                BlockingLog blocking = new BlockingLog(topics)) {
            assertThat(blocking.end(PARTITION)).isEqualTo(10);
            elect(1, 2);
            assertThat(blocking.end(PARTITION)).isEqualTo(20);
        }
    }

    /// Broker 2 takes over, and only these know.
    private void elect(Integer... inSync) {
        for (int id : inSync) {
            brokers.get(id).belief = new Belief(2, 5, List.of(inSync), 20, 21);
        }
    }

    private long join(CompletableFuture<Long> end) {
        log.await("the end", Rig.TIMEOUT, end::isDone);
        return end.join();
    }
}
