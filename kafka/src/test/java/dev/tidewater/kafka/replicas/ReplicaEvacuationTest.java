package dev.tidewater.kafka.replicas;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// A cluster is written as one letter for each broker, which is its rack.
class ReplicaEvacuationTest {
    private static final int LANES = 18;

    private final Layout layout = new Scoring("j").layout(LANES);
    private final Map<Partition, List<Integer>> orders = new HashMap<>();

    @Test
    void aTriosLanesAreSharedByTheOtherTriosOfInputAndNothingElseMoves() {
        place("abcabcabcabc");
        Set<Integer> slow = trioOf("in", 0);
        Set<Partition> held = orders.keySet().stream()
                .filter(partition -> !Collections.disjoint(requireNonNull(orders.get(partition)), slow))
                .collect(toSet());

        Map<Partition, List<Integer>> moves = evacuate("abcabcabcabc", slow);

        assertThat(moves.keySet()).isEqualTo(held);
        assertThat(IntStream.range(0, LANES)
                        .boxed()
                        .collect(groupingBy(lane -> of("in", lane).getFirst(), counting())))
                .hasSize(6)
                .doesNotContainKeys(slow.toArray(Integer[]::new))
                .allSatisfy((_, lanes) -> assertThat(lanes).isEqualTo(3));
        for (int lane = 0; lane < LANES; lane++) {
            assertThat(of("in", lane)).isEqualTo(of("scores", lane)).isEqualTo(of("windows", lane));
            assertThat(of("in", lane)).doesNotContainAnyElementsOf(trioOf("alerts", 0));
        }
    }

    @Test
    void withNoBrokersApartTheOtherTriosShareTheLanes() {
        for (int lane = 0; lane < 3; lane++) {
            orders.putAll(Placement.of(layout, sites("abcabcabc")));
            evacuate("abcabcabc", trioOf("in", lane));

            assertThat(IntStream.range(0, LANES).boxed().collect(groupingBy(each -> trioOf("in", each), counting())))
                    .hasSize(2)
                    .allSatisfy((_, lanes) -> assertThat(lanes).isBetween(8L, 10L));
        }
    }

    @Test
    void theExchangesGoToBrokersThatHaveBeenAdded() {
        place("abcabc");
        Map<Partition, List<Integer>> moves = evacuate("abcabcabc", trioOf("alerts", 0));

        assertThat(moves.values())
                .isNotEmpty()
                .allSatisfy(order -> assertThat(order).containsExactlyInAnyOrder(6, 7, 8));
    }

    @Test
    void inputJoinsTheExchangesRatherThanBeInFewerRacks() {
        place("abcabc");
        evacuate("abcabcaaa", trioOf("in", 0));

        assertThat(trioOf("in", 0)).isEqualTo(trioOf("alerts", 0));
    }

    @Test
    void withNowhereToGoItRefuses() {
        place("abc");
        assertThatThrownBy(() -> evacuate("abcaaa", Set.of(0))).hasMessageContaining("Add three first");
    }

    @Test
    void windowsThatAnEarlierReleasePutWithTheExchangesJoinTheirLaneWhereItIs() {
        place("abcabcabc");
        List<Integer> lane = of("in", 1);
        orders.put(new Partition("j.windows", 1), of("alerts", 0));
        evacuate("abcabcabc", trioOf("alerts", 0));

        assertThat(of("windows", 1)).isEqualTo(of("in", 1)).isEqualTo(lane);
    }

    @Test
    void aMoveThatWasInterruptedGoesOnToTheSameBrokers() {
        place("abcabc");
        Set<Integer> slow = trioOf("in", 0);
        orders.put(
                new Partition("j.in", 0),
                Stream.concat(Stream.of(6, 7, 8), slow.stream()).toList());
        evacuate("abcabcabcabc", slow);

        assertThat(trioOf("scores", 0)).isEqualTo(trioOf("in", 0)).containsExactlyInAnyOrder(6, 7, 8);
    }

    /// The first trio is apart, as in a larger cluster or a job of 0.6.0, unless there is no other.
    private void place(String racks) {
        List<Site> all = sites(racks);
        orders.putAll(Placement.of(layout, all.subList(0, Placement.REPLICAS)));
        if (all.size() > Placement.REPLICAS) {
            Map<Partition, List<Integer>> rest = Placement.of(layout, all.subList(Placement.REPLICAS, all.size()));
            layout.lanes().stream()
                    .filter(lane -> layout.stage(lane.stage()).kind() == Stage.Kind.SOURCE)
                    .flatMap(lane -> Placement.partitionsOf(layout, lane).stream())
                    .forEach(partition -> orders.put(partition, requireNonNull(rest.get(partition))));
        }
    }

    private Map<Partition, List<Integer>> evacuate(String racks, Set<Integer> left) {
        Map<Partition, Replicas> partitions = new HashMap<>();
        orders.forEach((partition, order) ->
                partitions.put(partition, new Replicas(order, order.getFirst(), Set.copyOf(order))));
        Set<Integer> live = sites(racks).stream().map(Site::broker).collect(toSet());
        Map<Partition, List<Integer>> moves =
                ReplicaEvacuation.of(layout, new ReplicaMap(live, partitions), sites(racks), left);
        orders.putAll(moves);
        return moves;
    }

    private static List<Site> sites(String racks) {
        return IntStream.range(0, racks.length())
                .mapToObj(id -> new Site(id, racks.substring(id, id + 1)))
                .toList();
    }

    private List<Integer> of(String topic, int index) {
        return requireNonNull(orders.get(new Partition("j." + topic, index)));
    }

    private Set<Integer> trioOf(String topic, int index) {
        return Set.copyOf(of(topic, index));
    }
}
