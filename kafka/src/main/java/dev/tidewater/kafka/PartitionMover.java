package dev.tidewater.kafka;

import static dev.tidewater.kafka.AdminCalls.retrying;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.kafka.replicas.ReplicaEvacuation;
import dev.tidewater.kafka.replicas.ReplicaMap;
import dev.tidewater.kafka.replicas.Replicas;
import dev.tidewater.kafka.replicas.Site;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/// Brings the partitions of a job to their [Placement] while it runs. Kafka drops an old replica only once the new ones
/// are in sync. Every method blocks, and throws [KafkaException] if Kafka refuses or stays silent.
public final class PartitionMover {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(200);

    private final Reassigner kafka;

    public PartitionMover(Reassigner kafka) {
        this.kafka = kafka;
    }

    /// Where the partitions that some brokers hold are to go. See [ReplicaEvacuation].
    public Map<Partition, List<Integer>> awayFrom(Set<Integer> brokers, Layout layout, List<Site> sites) {
        return ReplicaEvacuation.of(layout, retrying(PATIENCE, kafka::map), sites, brokers);
    }

    /// Those of the wanted orders that do not hold, or whose first broker does not lead.
    ///
    /// @throws InvalidReplicaAssignmentException if a broker is down, or a move would change the number of replicas
    public Map<Partition, List<Integer>> due(Map<Partition, List<Integer>> wanted) {
        return retrying(PATIENCE, () -> {
            ReplicaMap map = kafka.map();
            if (!map.live().containsAll(map.holders())) {
                throw new InvalidReplicaAssignmentException(
                        "the job is on the brokers %s, but only %s are up. Start the others first"
                                .formatted(map.holders(), map.live()));
            }
            Map<Partition, List<Integer>> due = new LinkedHashMap<>();
            wanted.forEach((partition, order) -> {
                Replicas replicas = replicasOf(partition, map);
                if (replicas.order().size() != order.size() && !kafka.moving().contains(partition)) {
                    throw new InvalidReplicaAssignmentException(
                            "%s has %d replicas, and only partitions with %d are placed"
                                    .formatted(partition, replicas.order().size(), order.size()));
                }
                if (!replicas.areLedIn(order)) {
                    due.put(partition, order);
                }
            });
            return due;
        });
    }

    /// Those with the same brokers and leader move together, and the others wait, so that few brokers copy at a time.
    public static List<Map<Partition, List<Integer>>> inTurns(Map<Partition, List<Integer>> orders) {
        Map<List<Integer>, Map<Partition, List<Integer>>> turns = new LinkedHashMap<>();
        orders.forEach((partition, order) ->
                turns.computeIfAbsent(order, _ -> new LinkedHashMap<>()).put(partition, order));
        return List.copyOf(turns.values());
    }

    /// Returns when the first of each partition's brokers leads it, however long they take to copy it.
    public void move(Map<Partition, List<Integer>> orders) {
        while (!retrying(PATIENCE, () -> advance(orders))) {
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /// Returns whether all are in place. Asking again does no harm, and makes up for a reassignment that was undone.
    private boolean advance(Map<Partition, List<Integer>> orders) {
        if (!Collections.disjoint(kafka.moving(), orders.keySet())) {
            return false;
        }
        ReplicaMap map = kafka.map();
        if (orders.entrySet().stream()
                .allMatch(order -> replicasOf(order.getKey(), map).areLedIn(order.getValue()))) {
            return true;
        }
        kafka.reassign(orders);
        kafka.elect(orders.keySet());
        return false;
    }

    private static Replicas replicasOf(Partition partition, ReplicaMap map) {
        Replicas replicas = map.partitions().get(partition);
        if (replicas == null) {
            throw new UnknownTopicOrPartitionException("Kafka does not show " + partition);
        }
        return replicas;
    }
}
