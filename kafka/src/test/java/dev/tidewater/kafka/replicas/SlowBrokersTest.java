package dev.tidewater.kafka.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Partition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/// Three brokers lead one partition each, which gets a record in every millisecond of a made-up time.
class SlowBrokersTest {
    private static final List<Integer> ALL = List.of(0, 1, 2);

    private final SlowBrokers judge = new SlowBrokers();
    private final Map<Partition, Replicas> partitions = new HashMap<>();
    private final Map<Integer, Long> askedMs = new HashMap<>();
    private IntUnaryOperator answerMs = _ -> 1;
    /// By leader and follower.
    private IntBinaryOperator lagMs = (_, _) -> 1;

    private long nowMs = 100_000;
    private Verdict verdict = Verdict.NONE;

    SlowBrokersTest() {
        ALL.forEach(leader -> partitions.put(new Partition("t", leader), new Replicas(ALL, leader, Set.copyOf(ALL))));
        var _ = slowWithin(5);
    }

    @Test
    void aFollowerThatTrailsItsPeerIsSlow() {
        slowFollower(1);
        assertThat(slowWithin(2)).containsExactly(1);
    }

    @Test
    void aLeaderThatAnswersLateIsSlowAndNotTheFollowerThatItStarves() {
        answerMs = broker -> broker == 1 ? 90 : 1;
        lagMs = (leader, follower) -> leader == 1 && follower == 0 ? 3_000 : 1;
        assertThat(slowWithin(2)).containsExactly(1);
        assertThat(slowWithin(60)).containsExactly(1);
    }

    @Test
    void aLeaderThatKeepsBothFollowersWaitingIsSlow() {
        lagMs = (leader, _) -> leader == 2 ? 1_000 : 1;
        assertThat(slowWithin(2)).containsExactly(2);
    }

    /// A follower says nothing of a partition that has had no record since its leader changed.
    @Test
    void aLeaderIsNotSlowForWhatItOnceSaidOfAPartitionThatHasSinceGoneQuiet() {
        long quietEnd = nowMs + 500;
        Partition quiet = new Partition("t", 0);
        for (long endMs = nowMs + 20_000; nowMs < endMs; nowMs += 100) {
            List<Ends> answers = round().answers().stream()
                    .filter(ends -> ends.kind() == Ends.Kind.OWN)
                    .map(ends -> {
                        Map<Partition, Long> offsets = new HashMap<>(ends.offsets());
                        offsets.compute(quiet, (_, _) -> ends.broker() == 0 ? Long.valueOf(quietEnd) : null);
                        return new Ends(ends.broker(), ends.kind(), ends.askedMs(), ends.answeredMs(), offsets);
                    })
                    .toList();
            assertThat(judge.onRound(map(), new Round(answers, Map.of())).slow())
                    .isEmpty();
        }
    }

    @Test
    void anHourOfUnevenOverloadMakesNobodySlow() {
        Random random = new Random(1);
        answerMs = _ -> random.nextInt(400);
        lagMs = (_, _) -> random.nextInt(2_000);
        assertThat(slowWithin(3_600)).isEmpty();
    }

    @Test
    void aBrokerThatIsCutOffFromTheCoordinatorAloneIsNotSlow() {
        answerMs = broker -> broker == 1 ? 30_000 : 1;
        assertThat(slowWithin(20)).isEmpty();
        answerMs = _ -> 1;
        assertThat(slowWithin(20)).isEmpty();
    }

    @Test
    void aBrokerThatDiesIsKnownToBeSilentByItsVerdict() {
        long diedMs = nowMs;
        answerMs = broker -> broker == 1 ? 30_000 : 1;
        lagMs = (_, follower) -> follower == 1 ? (int) (nowMs - diedMs) : 1;
        for (; nowMs < diedMs + 3_000; nowMs += 100) {
            verdict = judge.onRound(new ReplicaMap(Set.copyOf(ALL), partitions), round());
            assertThat(judge.silent()).containsAll(verdict.slow());
        }
        assertThat(verdict.slow()).containsExactly(1);
        assertThat(judge.silent()).containsExactly(1);
    }

    @Test
    void oneThatAnswersLateIsNotSilent() {
        answerMs = broker -> broker == 1 ? 600 : 1;
        assertThat(slowWithin(5)).containsExactly(1);
        assertThat(judge.silent()).isEmpty();
    }

    @Test
    void aBrokerThatCatchesUpAfterItsStartIsNotSlow() {
        partitions.replaceAll((_, _) -> new Replicas(ALL, 0, Set.of(0, 2)));
        slowFollower(1);
        assertThat(slowWithin(60)).isEmpty();
        assertThat(verdict.proven()).containsExactlyInAnyOrder(0, 2);
    }

    @Test
    void oneThatItsLeaderDropsForTrailingIs() {
        partitions.replaceAll((_, _) -> new Replicas(ALL, 0, Set.copyOf(ALL)));
        slowFollower(1);
        assertThat(slowWithin(1)).isEmpty();
        partitions.replaceAll((_, _) -> new Replicas(ALL, 0, Set.of(0, 2)));
        assertThat(slowWithin(2)).containsExactly(1);
    }

    @Test
    void aBrokerThatCopiesAReassignedPartitionIsNotSlow() {
        partitions.put(new Partition("t", 0), new Replicas(List.of(0, 1, 2, 3), 0, Set.of(0, 2, 3)));
        slowFollower(1);
        assertThat(slowWithin(60)).isEmpty();
    }

    @Test
    void aSecondReplicaIsNotCalledSlowBesideTheFirst() {
        slowFollower(1);
        assertThat(slowWithin(2)).containsExactly(1);
        answerMs = broker -> broker == 0 ? 90 : 1;
        assertThat(slowWithin(20)).containsExactly(1);
    }

    @Test
    void eachRelapseDoublesTheProbation() {
        for (int probationSeconds : List.of(30, 60, 120)) {
            slowFollower(1);
            assertThat(slowWithin(600)).containsExactly(1);
            assertThat(verdict.proven()).doesNotContain(1);

            lagMs = (_, _) -> 1;
            var _ = slowWithin(probationSeconds);
            assertThat(verdict.slow()).isEmpty();
            assertThat(verdict.proven()).containsExactlyInAnyOrder(0, 2);
            assertThat(slowWithin(8)).isEmpty();
            assertThat(verdict.proven()).contains(1);
        }
    }

    @Test
    void aBrokerRecoversForHalfAMinuteHoweverOftenItHasRelapsed() {
        assertThat(verdict.recovering()).isEmpty();
        for (int relapse = 0; relapse < 3; relapse++) {
            slowFollower(1);
            assertThat(slowWithin(10)).containsExactly(1);

            lagMs = (_, _) -> 1;
            var _ = slowWithin(30);
            assertThat(verdict.recovering()).containsExactly(1);
            var _ = slowWithin(8);
            assertThat(verdict.recovering()).isEmpty();
        }
    }

    @Test
    void aTrioIsNamedWhileAllOfItsBrokersAreSlowAndKeepsItsLeaders() {
        addSecondTrio();
        answerMs = broker -> broker == 3 || broker == 4 ? 90 : 1;
        var _ = slowWithin(20);
        assertThat(verdict.slowTrios()).isEmpty();

        answerMs = broker -> broker >= 3 ? 90 : 1;
        var _ = slowWithin(2);
        assertThat(verdict.slowTrios()).containsExactly(Set.of(3, 4, 5));
        var _ = slowWithin(120);
        assertThat(verdict.slowTrios()).containsExactly(Set.of(3, 4, 5));
        assertThat(LeaderPlan.of(map(), verdict, Map.of()).orders()).isEmpty();

        answerMs = _ -> 1;
        var _ = slowWithin(8);
        assertThat(verdict.slowTrios()).isEmpty();
    }

    /// Each runs for 5 ms in 50, so only about half of its answers are late.
    @Test
    void aTrioThatStuttersIsNamedWithinFiveSeconds() {
        addSecondTrio();
        Random random = new Random(1);
        for (int spell = 0; spell < 20; spell++) {
            answerMs = broker -> broker >= 3 ? Math.max(1, random.nextInt(50) - 4) : 1;
            var _ = slowWithin(5);
            assertThat(verdict.slowTrios()).containsExactly(Set.of(3, 4, 5));

            answerMs = _ -> 1;
            var _ = slowWithin(60);
            assertThat(verdict.slowTrios()).isEmpty();
        }
    }

    @Test
    void anHourOfUnevenOverloadNamesNoTrio() {
        addSecondTrio();
        Random random = new Random(1);
        answerMs = _ -> random.nextInt(400);
        lagMs = (_, _) -> random.nextInt(2_000);
        for (int second = 0; second < 3_600; second++) {
            var _ = slowWithin(1);
            assertThat(verdict.slowTrios()).isEmpty();
        }
    }

    private void addSecondTrio() {
        List<Integer> trio = List.of(3, 4, 5);
        trio.forEach(
                leader -> partitions.put(new Partition("t", leader), new Replicas(trio, leader, Set.copyOf(trio))));
        var _ = slowWithin(5);
    }

    private ReplicaMap map() {
        return new ReplicaMap(
                partitions.values().stream()
                        .flatMap(replicas -> replicas.order().stream())
                        .collect(Collectors.toSet()),
                partitions);
    }

    private void slowFollower(int slow) {
        lagMs = (_, follower) -> follower == slow ? 400 : 1;
    }

    /// Lets time pass, and returns the brokers that were called slow in it.
    private Set<Integer> slowWithin(int seconds) {
        Set<Integer> slow = new HashSet<>();
        for (long endMs = nowMs + 1000L * seconds; nowMs < endMs; nowMs += 100) {
            verdict = judge.onRound(map(), round());
            slow.addAll(verdict.slow());
        }
        return slow;
    }

    private Round round() {
        List<Ends> answers = new ArrayList<>();
        Map<Integer, Long> unansweredMs = new HashMap<>();
        for (int broker : new TreeSet<>(map().live())) {
            long sinceMs = askedMs.computeIfAbsent(broker, _ -> nowMs);
            long atMs = Math.max(nowMs, sinceMs + answerMs.applyAsInt(broker));
            if (atMs < nowMs + 100) {
                askedMs.remove(broker);
                answers.addAll(answer(broker, sinceMs, atMs));
            } else {
                unansweredMs.put(broker, nowMs + 100 - sinceMs);
            }
        }
        return new Round(answers, unansweredMs);
    }

    private List<Ends> answer(int broker, long sinceMs, long atMs) {
        Map<Partition, Long> own = new HashMap<>();
        Map<Partition, Long> replicated = new HashMap<>();
        partitions.forEach((partition, replicas) -> {
            IntUnaryOperator lagOf = each -> each == replicas.leader() ? 0 : lagMs.applyAsInt(replicas.leader(), each);
            if (replicas.order().contains(broker)) {
                own.put(partition, atMs - lagOf.applyAsInt(broker));
            }
            if (broker == replicas.leader()) {
                replicas.inSync()
                        .forEach(each -> replicated.merge(partition, atMs - lagOf.applyAsInt(each), Math::min));
            }
        });
        return List.of(
                new Ends(broker, Ends.Kind.OWN, sinceMs, atMs, own),
                new Ends(broker, Ends.Kind.REPLICATED, sinceMs, atMs, replicated));
    }
}
