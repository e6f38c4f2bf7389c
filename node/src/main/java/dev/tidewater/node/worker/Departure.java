package dev.tidewater.node.worker;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// What a worker does between SIGTERM and its exit. Giving up is safe: its bins are then taken over, as after a crash.
final class Departure {
    private static final Logger LOG = LoggerFactory.getLogger(Departure.class);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration STATUS_POLL = Duration.ofSeconds(1);
    /// Time for the leader to read the last release, so that it sees a worker that has left and not one that died.
    private static final Duration LAST_HEARTBEATS = Duration.ofMillis(300);

    private static final Duration CEASING = Duration.ofSeconds(5);

    private final String name;
    private final List<EventLoop> loops;
    private final Cluster cluster;
    private volatile boolean alone;

    Departure(String name, List<EventLoop> loops, Cluster cluster) {
        this.name = name;
        this.loops = loops;
        this.cluster = cluster;
    }

    void run(Duration limit) {
        LOG.info("Handing over its bins");
        loops.forEach(EventLoop::leave);
        Thread.startVirtualThread(this::watchOthers);
        Waits.until(limit, POLL, () -> hasVacated() || alone || !mayHaveLeader());
        if (hasVacated()) {
            Waits.until(LAST_HEARTBEATS, POLL, () -> !hearsLeader());
            LOG.info("Stopping with no bins");
            return;
        }
        if (!hearsLeader()) {
            LOG.info("Stopping without a handover: no coordinator leads");
        } else {
            LOG.warn(
                    "Stopping without a handover: {}",
                    alone ? "no other worker can take bins" : "leave-timeout is over");
        }
        loops.forEach(EventLoop::cease);
        if (!Waits.until(CEASING, POLL, this::hasVacated)) {
            LOG.warn("Could not record where its output ends. Start the job again before its sinks' records expire.");
        }
    }

    private boolean hasVacated() {
        return loops.stream().allMatch(EventLoop::hasVacated);
    }

    private boolean hearsLeader() {
        return loops.stream().anyMatch(EventLoop::hearsLeader);
    }

    private boolean mayHaveLeader() {
        return hearsLeader() || loops.stream().anyMatch(EventLoop::awaitsElection);
    }

    private void watchOthers() {
        while (!alone) {
            try {
                alone = cluster.operator().status().workers().stream().noneMatch(this::takesBins);
            } catch (UserError e) {
                LOG.warn("Cannot see the other workers: {}", e.getMessage());
            }
            Waits.sleep(STATUS_POLL);
        }
    }

    private boolean takesBins(StatusView.WorkerView worker) {
        return !worker.name().equals(name) && worker.alive() && !worker.leaving() && !worker.draining();
    }
}
