package dev.tidewater.kafka.replicas;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Partition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A cluster is written as one letter for each broker, which is its rack.
class PlacementTest {
    private static final int LANES = 180;

    private Map<Partition, List<Integer>> orders = Map.of();

    @Test
    void aLaneAndAllItsSinksHaveOneTrioAndLaterStagesAnother() {
        place("abc".repeat(6));
        assertThat(of("scores")).isEqualTo(of("in"));
        assertThat(of("ledger").subList(1, 1 + LANES)).isEqualTo(of("in"));
        assertThat(of("alerts")).isEqualTo(of("exchange.again"));
        assertThat(of("in").stream().map(Set::copyOf).distinct()).hasSize(5);
        assertThat(brokersOf("in")).hasSize(15).doesNotContainAnyElementsOf(brokersOf("alerts"));
        assertThat(brokersOf("alerts")).hasSize(3);
        assertThat(of("windows")).isEqualTo(of("in"));
    }

    @ParameterizedTest
    @CsvSource({"2, 6", "5, 15", "20, 51"})
    void atMostASixthOfTheBrokersHoldNoInput(int trios, int withInput) {
        place("abc".repeat(trios));
        assertThat(brokersOf("in")).hasSize(withInput);
    }

    @Test
    void withFewBrokersWindowsStayWithTheirLane() {
        place("aaaaa");
        assertThat(of("windows")).isEqualTo(of("in"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"aaa", "aaaa", "aaaaa", "abcabc", "abcabcabc", "abcdabcdabcd"})
    void theLanesBrokersHoldAndLeadEqualShares(String racks) {
        place(racks);
        assertThat(shares(of("in").stream().flatMap(List::stream))).hasSize(1);
        assertThat(shares(of("in").stream().map(List::getFirst)))
                .containsExactly((long) LANES / brokersOf("in").size());
        assertThat(orders.values().stream().flatMap(List::stream).distinct()).hasSize(racks.length());
    }

    @Test
    void brokersThatDoNotDivideTheLanesLeadNearlyEqualShares() {
        place("aaaaaaa");
        assertThat(shares(of("in").stream().map(List::getFirst))).isSubsetOf(25L, 26L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"aab", "aabc", "aaaabc", "aaabbb", "aabbcc", "aaaaab", "aaabbcc", "aaaaabbbbccc"})
    void everyPartitionIsInAsManyRacksAsItCanBe(String racks) {
        place(racks);
        int possible = (int) Math.min(3, racks.chars().distinct().count());
        assertThat(orders.values()).allSatisfy(order -> {
            assertThat(order).hasSize(3).doesNotHaveDuplicates();
            assertThat(order.stream().map(racks::charAt).distinct()).hasSize(possible);
        });
    }

    @Test
    void aLostLeadersLanesGoToBothOfItsFollowers() {
        place("abc");
        assertThat(shares(
                        of("in").stream().filter(order -> order.getFirst() == 0).map(order -> order.get(1))))
                .containsExactly(30L);
    }

    private void place(String racks) {
        orders = Placement.of(
                new Scoring("j").layout(LANES),
                IntStream.range(0, racks.length())
                        .mapToObj(id -> new Site(id, racks.substring(id, id + 1)))
                        .toList());
    }

    private List<List<Integer>> of(String topic) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> new Partition("j." + topic, index))
                .takeWhile(orders::containsKey)
                .map(partition -> requireNonNull(orders.get(partition)))
                .toList();
    }

    private List<Integer> brokersOf(String topic) {
        return of(topic).stream().flatMap(List::stream).distinct().sorted().toList();
    }

    /// How often brokers occur.
    private static Set<Long> shares(Stream<Integer> brokers) {
        return Set.copyOf(
                brokers.collect(groupingBy(broker -> broker, counting())).values());
    }
}
