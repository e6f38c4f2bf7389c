package dev.tidewater.core.worker;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.worker.lane.LaneWorker;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/// Has each of a writer's sinks confirmed by every lane that writes to it. Stages share the rejects.
///
/// Exchanges and forwards have no guard, which would delay the records of quiet ones. Their readers drop repeats.
final class GuardedSinks {
    private final Log log;
    private final List<LaneWorker> lanes;
    private final Set<Partition> guarded = new HashSet<>();

    /// @param lanes a live view of those whose ledgers the writer is reading
    GuardedSinks(Log log, List<LaneWorker> lanes) {
        this.log = log;
        this.lanes = lanes;
    }

    void add(LaneWorker lane) {
        for (Partition sink : sinksOf(lane)) {
            if (guarded.add(sink)) {
                log.appender(sink).guard(() -> confirm(sink));
            }
        }
    }

    private CompletableFuture<Void> confirm(Partition sink) {
        return CompletableFuture.allOf(lanes.stream()
                .filter(lane -> sinksOf(lane).contains(sink))
                .map(lane -> lane.confirmation.ask())
                .toArray(CompletableFuture<?>[]::new));
    }

    private static List<Partition> sinksOf(LaneWorker lane) {
        return lane.stage.sinks(lane.id.index());
    }
}
