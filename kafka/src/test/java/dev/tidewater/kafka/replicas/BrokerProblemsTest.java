package dev.tidewater.kafka.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BrokerProblemsTest {
    private static final List<Integer> ORDER = List.of(0, 1, 2);
    private static final Set<Integer> ALL = Set.copyOf(ORDER);
    /// Broker 1 has dropped both of its followers.
    private static final ReplicaMap DROPPED = new ReplicaMap(
            ALL,
            Map.of(
                    new Partition("j.in", 0), new Replicas(ORDER, 0, ALL),
                    new Partition("j.in", 1), new Replicas(ORDER, 1, Set.of(1)),
                    new Partition("j.in", 2), new Replicas(ORDER, 2, ALL),
                    new Partition("j.scores", 2), new Replicas(ORDER, 1, Set.of(1))));

    private final Layout layout = new Scoring("j").layout(3);

    @Test
    void aSlowBrokerThatMayNotBeMovedIsNamedWithItsLanes() {
        assertThat(BrokerProblems.of(layout, DROPPED, new Verdict(Set.of(1), Set.of(), Set.of()), Set.of(), "No."))
                .singleElement()
                .asString()
                .startsWith("broker 1 is much slower")
                .contains("the lanes j.in-1, j.in-2.", "Alter", "No.");
    }

    @Test
    void aSlowTrioIsNamedOnceWithItsLanesAndTheCure() {
        Map<Partition, Replicas> partitions = Map.of(
                new Partition("j.in", 0), new Replicas(List.of(3, 4, 5), 3, Set.of(3, 4, 5)),
                new Partition("j.in", 1), new Replicas(List.of(2, 0, 1), 2, ALL));
        Verdict verdict = new Verdict(Set.of(1), Set.of(), Set.of(), Set.of(ALL));

        assertThat(BrokerProblems.of(
                        layout, new ReplicaMap(Set.of(0, 1, 2, 3, 4, 5), partitions), verdict, Set.of(), null))
                .containsExactly("the brokers 0,1,2 are all much slower than their peers, and hold up the lanes j.in-1."
                        + " If that lasts, give `tidewater place-partitions --away-from 0,1,2`");
    }

    @Test
    void oneThatGivesNoAnswerIsNotCalledSlow() {
        assertThat(BrokerProblems.of(layout, DROPPED, new Verdict(Set.of(1), Set.of(), Set.of()), Set.of(1), null))
                .containsExactly("broker 1 has stopped answering, and holds up the lanes j.in-1, j.in-2");
    }

    @Test
    void droppedFollowersAreNotBlamedBeforeTheVerdictEither() {
        assertThat(BrokerProblems.of(layout, DROPPED, Verdict.NONE, Set.of(), null))
                .singleElement()
                .asString()
                .startsWith("a replica of j.in-1 is down or behind");
    }

    @Test
    void aBrokerIsNamedWhileItIsDownAndUntilItHasCaughtUp() {
        Map<Partition, Replicas> partitions = Map.of(new Partition("j.in", 0), new Replicas(ORDER, 0, Set.of(0, 1)));
        for (Set<Integer> live : List.of(Set.of(0, 1), ALL)) {
            assertThat(BrokerProblems.of(layout, new ReplicaMap(live, partitions), Verdict.NONE, Set.of(), null))
                    .containsExactly("broker 2 is down or behind, so Kafka has fewer copies to spare");
        }
    }
}
