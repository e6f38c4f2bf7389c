package dev.tidewater.kafka.replicas;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/// Groups some brokers in threes across their racks, and deals those *trios* out in turn.
final class Trios {
    static final int SIZE = 3;

    private final List<Site> brokers;
    private final List<List<Site>> trios = new ArrayList<>();
    /// The leader of each order that has been dealt.
    private final List<Site> leaders = new ArrayList<>();

    /// Each broker is in one trio if they divide evenly, and otherwise in about three, so that all get an equal share.
    Trios(List<Site> brokers) {
        this.brokers = brokers;
        do {
            trios.add(leastUsed());
        } while (trios.size() < brokers.size() && brokers.stream().anyMatch(broker -> uses(broker) != 1));
    }

    /// Racks come before an even share, and the rack with the most unused brokers goes first so that none is left over.
    private List<Site> leastUsed() {
        List<Site> unused = brokers.stream().filter(broker -> uses(broker) == 0).toList();
        List<Site> trio = new ArrayList<>();
        while (trio.size() < SIZE) {
            trio.add(brokers.stream()
                    .filter(broker -> !trio.contains(broker))
                    .min(comparingLong((Site broker) -> broker.inItsRack(trio))
                            .thenComparingLong(this::uses)
                            .thenComparingLong(broker -> -broker.inItsRack(unused)))
                    .orElseThrow());
        }
        return trio;
    }

    private long uses(Site broker) {
        return trios.stream().filter(trio -> trio.contains(broker)).count();
    }

    /// The ids in each trio.
    List<List<Integer>> all() {
        return trios.stream()
                .map(trio -> trio.stream().map(Site::broker).toList())
                .toList();
    }

    /// The brokers of the first few trios.
    List<Site> first(int count) {
        return trios.stream().limit(count).flatMap(List::stream).distinct().toList();
    }

    /// The next trio's ids, with the one that leads least first. The two others take turns to succeed a leader.
    List<Integer> deal() {
        List<Site> order = new ArrayList<>(trios.get(leaders.size() % trios.size()));
        Site leader = Collections.min(order, comparingLong(broker -> Collections.frequency(leaders, broker)));
        Collections.rotate(order, -order.indexOf(leader));
        Collections.rotate(order.subList(1, SIZE), Collections.frequency(leaders, leader));
        leaders.add(leader);
        return order.stream().map(Site::broker).toList();
    }
}
