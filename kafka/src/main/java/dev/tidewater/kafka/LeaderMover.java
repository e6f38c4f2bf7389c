package dev.tidewater.kafka;

import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.replicas.LeaderPlan;
import dev.tidewater.kafka.replicas.ReplicaMap;
import dev.tidewater.kafka.replicas.Replicas;
import dev.tidewater.kafka.replicas.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Carries out [LeaderPlan]s. Each starts from what Kafka says, so one that is cut short is completed by the next.
public final class LeaderMover {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderMover.class);

    /// Keeps [LeaderPlan#homes] for whichever coordinator leads next.
    public interface Homes {
        Map<Partition, List<Integer>> read();

        /// Replaces what has just been read.
        void write(Map<Partition, List<Integer>> homes);
    }

    private final Reassigner kafka;
    private final Homes homes;
    private Map<Partition, List<Integer>> lastHomes = Map.of();

    public LeaderMover(Reassigner kafka, Homes homes) {
        this.kafka = kafka;
        this.homes = homes;
    }

    /// Whether a slow broker leads something that another could. It asks neither Kafka nor the store.
    public boolean isUrgent(ReplicaMap map, Verdict verdict) {
        Set<Partition> heldUp = Set.copyOf(map.where(verdict::holdsUp));
        return LeaderPlan.of(map, verdict, lastHomes).orders().keySet().stream().anyMatch(heldUp::contains);
    }

    /// Blocks and throws as [Reassigner] does.
    public void follow(Verdict verdict) {
        Map<Partition, List<Integer>> known = homes.read();
        if (known.isEmpty() && verdict.slow().isEmpty()) {
            return;
        }
        // A new order would replace a reassignment. A broker may show one's old and new replicas after it has ended,
        // and to reorder those would keep them all.
        ReplicaMap map = kafka.map();
        Set<Partition> moving = new HashSet<>(kafka.moving());
        moving.addAll(map.where(Replicas::mayBeMoving));
        LeaderPlan plan = LeaderPlan.of(map.without(moving), verdict, known);
        homes.write(plan.homes());
        lastHomes = plan.homes();
        if (!plan.orders().isEmpty()) {
            kafka.reassign(plan.orders());
            kafka.elect(plan.orders().keySet());
            LOG.info("These partitions are now led by the first of their brokers: {}", plan.orders());
        }
    }
}
