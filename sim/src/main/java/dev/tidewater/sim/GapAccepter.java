package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.sim.cluster.Cluster;
import java.util.Set;
import java.util.TreeSet;

/// An operator who accepts every gap in a bridged topic or a table's, since their owners delete unread records.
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
                cluster.leaders().getFirst().run(coordinator -> topics.forEach(topic -> accept(coordinator, topic)));
            }
        });
    }

    private static boolean waits(Coordinator coordinator, String topic) {
        return coordinator.isLeader() && !coordinator.gaps().in(topic).isEmpty();
    }

    private static void accept(Coordinator coordinator, String topic) {
        if (waits(coordinator, topic)) {
            var _ = coordinator.gaps().accept(topic);
        }
    }
}
