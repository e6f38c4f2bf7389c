package dev.tidewater.kafka.replicas;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;

/// Finds other brokers for the partitions that some brokers hold, and leaves all else where it is.
///
/// A lane's partitions go together, to a trio that the job uses already or to one of idle brokers. Input goes to
/// a trio that is apart only if it must. No partition ends up in fewer racks.
public final class ReplicaEvacuation {
    /// A trio that may take lanes, and what it has so far.
    private static final class Refuge {
        final List<Integer> brokers;
        int sourceLanes;
        int laterLanes;

        Refuge(List<Integer> brokers) {
            this.brokers = brokers;
        }

        void add(boolean isSource) {
            sourceLanes += isSource ? 1 : 0;
            laterLanes += isSource ? 0 : 1;
        }

        /// A trio that has both kinds already is not apart, and takes its share of input.
        boolean isKeptFrom(boolean isSource) {
            return isSource ? laterLanes > 0 && sourceLanes == 0 : sourceLanes > 0;
        }
    }

    private final ReplicaMap map;
    private final List<Site> sites;
    private final Set<Integer> left;
    private final Map<Set<Integer>, Refuge> refuges = new LinkedHashMap<>();
    /// How many lanes each broker leads.
    private final Map<Integer, Integer> leads = new HashMap<>();

    private final Map<Partition, List<Integer>> orders = new LinkedHashMap<>();

    private ReplicaEvacuation(ReplicaMap map, List<Site> sites, Set<Integer> left) {
        this.map = map;
        this.sites = sites;
        this.left = left;
    }

    /// The new replicas of each partition that must move, with its leader first.
    ///
    /// @param sites the brokers that are up
    /// @param left the brokers that are to hold nothing
    /// @throws InvalidReplicaAssignmentException if some partition has nowhere to go
    public static Map<Partition, List<Integer>> of(Layout layout, ReplicaMap map, List<Site> sites, Set<Integer> left) {
        ReplicaEvacuation plan = new ReplicaEvacuation(map, sites, left);
        plan.findRefuges();
        layout.lanes().forEach(lane -> plan.count(layout.ledger(lane), isSource(layout, lane)));
        layout.lanes().forEach(lane -> plan.move(Placement.partitionsOf(layout, lane), isSource(layout, lane)));
        map.partitions().keySet().stream()
                .sorted(comparing(Partition::toString))
                .forEach(partition -> plan.move(List.of(partition), false));
        return plan.orders;
    }

    private static boolean isSource(Layout layout, LaneId lane) {
        return layout.stage(lane.stage()).kind() == Stage.Kind.SOURCE;
    }

    private void findRefuges() {
        List<Integer> holders = map.holders();
        List<Site> idle = sites.stream()
                .filter(site -> !holders.contains(site.broker()) && !left.contains(site.broker()))
                .toList();
        Stream.concat(
                        map.partitions().values().stream().map(Replicas::order),
                        idle.size() < Trios.SIZE ? Stream.empty() : new Trios(idle).all().stream())
                // A partition that is on its way already has its new brokers too.
                .map(order -> order.stream()
                        .filter(broker -> !left.contains(broker))
                        .sorted()
                        .toList())
                .filter(order -> order.size() == Trios.SIZE)
                .sorted(comparing(List::toString))
                .forEach(trio -> refuges.putIfAbsent(Set.copyOf(trio), new Refuge(trio)));
    }

    private void count(Partition ledger, boolean isSource) {
        Replicas replicas = map.partitions().get(ledger);
        Refuge refuge = replicas == null ? null : refuges.get(Set.copyOf(replicas.order()));
        if (replicas != null && refuge != null) {
            refuge.add(isSource);
            leads.merge(replicas.preferred(), 1, Integer::sum);
        }
    }

    /// If any of these must move, all do.
    private void move(List<Partition> together, boolean isSource) {
        List<Partition> open = together.stream()
                .filter(partition -> map.partitions().containsKey(partition) && !orders.containsKey(partition))
                .toList();
        List<List<Integer>> present = open.stream()
                .map(partition ->
                        requireNonNull(map.partitions().get(partition)).order())
                .toList();
        if (present.stream().allMatch(order -> Collections.disjoint(order, left))) {
            return;
        }
        long leastRacks = Math.min(
                Trios.SIZE, present.stream().mapToLong(this::racks).max().orElseThrow());
        Refuge refuge = refuges.values().stream()
                .filter(each -> racks(each.brokers) >= leastRacks)
                .min(comparing((Refuge each) -> each.isKeptFrom(isSource))
                        .thenComparing(each -> present.stream().noneMatch(order -> order.containsAll(each.brokers)))
                        .thenComparingInt(each -> each.sourceLanes + each.laterLanes))
                .orElseThrow(() -> new InvalidReplicaAssignmentException(
                        "no three other brokers in as many racks can take %s. Add three first"
                                .formatted(open.getFirst())));
        List<Integer> order = present.stream()
                .filter(refuge.brokers::containsAll)
                .findFirst()
                .orElseGet(() -> admit(refuge, isSource));
        open.forEach(partition -> orders.put(partition, order));
    }

    /// Returns the trio's brokers, with the one that leads least first.
    private List<Integer> admit(Refuge refuge, boolean isSource) {
        List<Integer> order = new ArrayList<>(refuge.brokers);
        int leader = Collections.min(order, comparingInt(broker -> leads.getOrDefault(broker, 0)));
        Collections.rotate(order, -order.indexOf(leader));
        refuge.add(isSource);
        leads.merge(leader, 1, Integer::sum);
        return order;
    }

    private long racks(List<Integer> brokers) {
        return Placement.racks(
                sites.stream().filter(site -> brokers.contains(site.broker())).toList());
    }
}
