package dev.tidewater.kafka.replicas;

import static java.util.stream.Collectors.joining;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What `status` says of the brokers.
public final class BrokerProblems {
    private BrokerProblems() {}

    /// One problem for each slow trio, and at most one for each other broker.
    ///
    /// @param silent see [SlowBrokers#silent]
    /// @param refusal why Kafka does not let leaders be moved, if it does not
    public static List<String> of(
            Layout layout, ReplicaMap map, Verdict verdict, Set<Integer> silent, @Nullable String refusal) {
        List<String> problems = new ArrayList<>();
        verdict.slowTrios().stream()
                .map(trio -> ofTrio(layout, map, trio))
                .sorted()
                .forEach(problems::add);
        for (int broker : map.holders()) {
            if (verdict.isInSlowTrio(broker)) {
                continue;
            }
            if (verdict.slow().contains(broker)) {
                String fault = silent.contains(broker) ? "has stopped answering" : "is much slower than its peers";
                problems.add("broker %d %s, %s"
                        .formatted(broker, fault, effect(layout, Set.copyOf(map.ledBy(broker)), refusal)));
            } else if (isAbsent(broker, map, verdict)) {
                problems.add("broker %d is down or behind, so Kafka has fewer copies to spare".formatted(broker));
            }
        }
        if (problems.isEmpty()) {
            // A leader drops a follower that it has served late, so either may be at fault.
            map.partitions().entrySet().stream()
                    .filter(partition -> !partition.getValue().areAllInSync())
                    .map(partition -> partition.getKey().toString())
                    .min(String::compareTo)
                    .map("a replica of %s is down or behind, though no broker is known to be at fault"::formatted)
                    .ifPresent(problems::add);
        }
        return problems;
    }

    private static String ofTrio(Layout layout, ReplicaMap map, Set<Integer> trio) {
        String ids = trio.stream().sorted().map(String::valueOf).collect(joining(","));
        Set<Partition> held = Set.copyOf(map.where(replicas -> replicas.areOn(List.copyOf(trio))));
        return ("the brokers %s are all much slower than their peers, and hold up %s."
                        + " If that lasts, give `tidewater place-partitions --away-from %s`")
                .formatted(ids, dependants(layout, held), ids);
    }

    private static boolean isAbsent(int broker, ReplicaMap map, Verdict verdict) {
        return !map.live().contains(broker) || (verdict.slow().isEmpty() && map.isCatchingUp(broker));
    }

    private static String effect(Layout layout, Set<Partition> led, @Nullable String refusal) {
        if (led.isEmpty()) {
            return "and leads none of the job's partitions. Appends still wait for it wherever it is in sync, so repair or stop it";
        }
        return "and holds up " + dependants(layout, led)
                + (refusal == null
                        ? ""
                        : ". Move its leaderships, or give coordinators Alter on the cluster to do so. Kafka said: "
                                + refusal);
    }

    private static String dependants(Layout layout, Set<Partition> partitions) {
        String lanes = layout.lanes().stream()
                .filter(lane -> neededBy(lane, layout).anyMatch(partitions::contains))
                .map(lane -> layout.stage(lane.stage()).partition(lane.index()).toString())
                .collect(joining(", "));
        return lanes.isEmpty() ? "the coordinators" : "the lanes " + lanes;
    }

    private static Stream<Partition> neededBy(LaneId lane, Layout layout) {
        Stage stage = layout.stage(lane.stage());
        return Stream.of(
                        List.of(stage.partition(lane.index()), layout.ledger(lane)),
                        stage.sinks(lane.index()),
                        layout.exchangesFedBy(lane.stage()))
                .flatMap(List::stream);
    }
}
