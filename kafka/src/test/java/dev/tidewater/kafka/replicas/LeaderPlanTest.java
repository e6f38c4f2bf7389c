package dev.tidewater.kafka.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Partition;
import dev.tidewater.testing.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LeaderPlanTest {
    private static final Partition PARTITION = new Partition("t", 0);
    private static final Set<Integer> ALL = Set.of(0, 1, 2);
    private static final List<Integer> HOME = List.of(1, 2, 0);
    private static final List<Integer> AWAY = List.of(2, 1, 0);
    private static final Map<Partition, List<Integer>> NONE = Map.of();
    private static final Map<Partition, List<Integer>> HOMES = Map.of(PARTITION, HOME);
    private static final Verdict SLOW = new Verdict(Set.of(1), Set.of(), Set.of(0, 2));
    private static final Verdict PROVEN = new Verdict(Set.of(), Set.of(), ALL);

    @Test
    void theNextReplicaThatIsInSyncSucceedsASlowLeader() {
        assertThat(plan(new Replicas(HOME, 1, ALL), SLOW, NONE))
                .isEqualTo(new LeaderPlan(Map.of(PARTITION, AWAY), HOMES));
        assertThat(plan(new Replicas(HOME, 1, Set.of(0, 1)), SLOW, NONE).orders())
                .containsEntry(PARTITION, List.of(0, 1, 2));
        assertThat(plan(new Replicas(HOME, 1, Set.of(1)), SLOW, NONE).orders()).isEmpty();
    }

    @Test
    void aBrokerThatWasSlowAMomentAgoSucceedsNobody() {
        Replicas replicas = new Replicas(HOME, 1, ALL);
        assertThat(plan(replicas, new Verdict(Set.of(1), Set.of(2), Set.of(0)), NONE)
                        .orders())
                .containsEntry(PARTITION, List.of(0, 1, 2));
        assertThat(plan(replicas, new Verdict(Set.of(1), Set.of(0, 2), Set.of()), NONE))
                .isEqualTo(new LeaderPlan(NONE, NONE));
    }

    @Test
    void aSlowSuccessorGivesBackWhatNobodyElseMayTake() {
        Replicas away = new Replicas(AWAY, 2, ALL);
        Verdict othersRecover = new Verdict(Set.of(2), Set.of(0, 1), Set.of());
        assertThat(plan(away, othersRecover, HOMES)).isEqualTo(new LeaderPlan(HOMES, HOMES));
        assertThat(plan(new Replicas(AWAY, 2, Set.of(0, 2)), othersRecover, HOMES)
                        .orders())
                .isEmpty();
        assertThat(plan(away, new Verdict(Set.of(2), Set.of(1), Set.of(0)), HOMES)
                        .orders())
                .containsEntry(PARTITION, List.of(0, 2, 1));

        Verdict relapse = new Verdict(Set.of(1), Set.of(0, 2), Set.of());
        assertThat(plan(new Replicas(HOME, 1, ALL), relapse, HOMES).orders())
                .as("at home")
                .isEmpty();
    }

    @Test
    void anElectionThatWasLeftOutIsMadeUpFor() {
        assertThat(plan(new Replicas(AWAY, 1, ALL), SLOW, HOMES))
                .isEqualTo(new LeaderPlan(Map.of(PARTITION, AWAY), HOMES));
        assertThat(plan(new Replicas(HOME, 2, ALL), PROVEN, HOMES)).isEqualTo(new LeaderPlan(HOMES, HOMES));
    }

    @Test
    void kafkaIsKeptFromElectingASlowBrokerByItself() {
        assertThat(plan(new Replicas(HOME, 2, ALL), SLOW, NONE).orders()).containsEntry(PARTITION, AWAY);
    }

    @Test
    void leadershipReturnsOnlyToABrokerThatIsProvenAndInSync() {
        LeaderPlan waiting = new LeaderPlan(NONE, HOMES);
        assertThat(plan(new Replicas(AWAY, 2, ALL), Verdict.NONE, HOMES)).isEqualTo(waiting);
        assertThat(plan(new Replicas(AWAY, 2, Set.of(0, 2)), PROVEN, HOMES)).isEqualTo(waiting);
        assertThat(plan(new Replicas(AWAY, 2, ALL), PROVEN, HOMES).orders()).isEqualTo(HOMES);
        assertThat(plan(new Replicas(HOME, 1, ALL), PROVEN, HOMES)).isEqualTo(new LeaderPlan(NONE, NONE));
    }

    @Test
    void aPartitionThatAnOperatorHasMovedStaysThere() {
        assertThat(plan(new Replicas(List.of(3, 1, 2), 3, Set.of(1, 2, 3)), PROVEN, HOMES))
                .isEqualTo(new LeaderPlan(NONE, NONE));
    }

    /// An append waits for every replica that is in sync.
    @Test
    @KnownBug(id = "follower-1", failsWith = "the replicas that appends wait for")
    void appendsDoNotWaitForASlowFollower() {
        List<Integer> order =
                plan(new Replicas(AWAY, 2, ALL), SLOW, HOMES).orders().getOrDefault(PARTITION, AWAY);

        assertThat(order).as("the replicas that appends wait for").doesNotContain(1);
    }

    private static LeaderPlan plan(Replicas replicas, Verdict verdict, Map<Partition, List<Integer>> homes) {
        return LeaderPlan.of(new ReplicaMap(ALL, Map.of(PARTITION, replicas)), verdict, homes);
    }
}
