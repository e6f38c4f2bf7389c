package dev.tidewater.kafka.replicas;

import dev.tidewater.core.log.Partition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Takes leadership from slow brokers, and gives it back. It only ever changes the order of a partition's replicas, and
/// puts only an in-sync one first.
///
/// @param orders the partitions to reorder, whose first replica is then to be elected
/// @param homes the order that each partition had before it was first changed, until it has that and its leader again
public record LeaderPlan(Map<Partition, List<Integer>> orders, Map<Partition, List<Integer>> homes) {
    /// The plan that follows one with these homes.
    public static LeaderPlan of(ReplicaMap map, Verdict verdict, Map<Partition, List<Integer>> homes) {
        LeaderPlan plan = new LeaderPlan(new HashMap<>(), new HashMap<>(homes));
        map.partitions().forEach((partition, replicas) -> plan.add(partition, replicas, verdict));
        return plan;
    }

    private void add(Partition partition, Replicas replicas, Verdict verdict) {
        // Somebody who has moved the partition to other brokers has chosen its leader too.
        List<Integer> home = homes.computeIfPresent(partition, (_, order) -> replicas.areOn(order) ? order : null);
        if (verdict.holdsUp(replicas)) {
            withSuccessorFirst(replicas, verdict)
                    .or(() -> backHome(home, replicas, verdict))
                    .ifPresent(order -> {
                        homes.putIfAbsent(partition, replicas.order());
                        orders.put(partition, order);
                    });
        } else if (home != null && verdict.proven().contains(home.getFirst())) {
            if (replicas.areLedIn(home)) {
                homes.remove(partition);
            } else if (replicas.inSync().contains(home.getFirst())) {
                orders.put(partition, home);
            }
        }
    }

    /// Otherwise a broker that has succeeded both others would keep three shares when it turns slow itself. A partition
    /// that is at home has nowhere to go back to, so leaders cannot circle. See `journal/four-hundred-workers.md`.
    private static Optional<List<Integer>> backHome(@Nullable List<Integer> home, Replicas replicas, Verdict verdict) {
        return Optional.ofNullable(home)
                .filter(order -> replicas.inSync().contains(order.getFirst()) && verdict.mayTakeBack(order.getFirst()));
    }

    /// There is none while a slow leader is alone in sync. It takes no appends then, so its followers soon catch up.
    private static Optional<List<Integer>> withSuccessorFirst(Replicas replicas, Verdict verdict) {
        return replicas.order().stream()
                .filter(broker -> replicas.inSync().contains(broker) && verdict.maySucceed(broker))
                .findFirst()
                .map(successor -> Stream.concat(Stream.of(successor), replicas.order().stream())
                        .distinct()
                        .toList());
    }
}
