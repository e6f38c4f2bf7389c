package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.world.Violation;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/// An operator who accepts every gap in a bridged topic or a table's, since their owners delete unread records.
/// The job must not wait at a topic from which nothing was removed.
final class GapAccepter {
    private GapAccepter() {}

    static void employ(Cluster cluster) {
        Set<String> topics = new TreeSet<>(cluster.world().layout().existingTopics());
        if (topics.isEmpty()) {
            return;
        }
        cluster.world().scheduler().every(SECOND, () -> {
            Coordinator leader = cluster.leader();
            if (leader != null && topics.stream().anyMatch(topic -> waits(leader, topic))) {
                cluster.leaders()
                        .getFirst()
                        .run(coordinator -> topics.forEach(
                                topic -> accept(coordinator, cluster.world().brokers(), topic)));
            }
        });
    }

    private static boolean waits(Coordinator coordinator, String topic) {
        return coordinator.isLeader() && !coordinator.gaps().in(topic).isEmpty();
    }

    private static void accept(Coordinator coordinator, Brokers brokers, String topic) {
        if (waits(coordinator, topic)) {
            List<String> gaps = coordinator.gaps().accept(topic);
            if (brokers.partitions(topic).stream().allMatch(GapAccepter::isWhole)) {
                throw new Violation(GapAccepter.class, topic + " lacks nothing, but the job waits at " + gaps);
            }
        }
    }

    private static boolean isWhole(SimPartition partition) {
        return partition.start() == 0 && partition.records().stream().noneMatch(partition::isAborted);
    }
}
