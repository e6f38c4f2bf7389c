package dev.tidewater.core.worker;

import dev.tidewater.core.log.Lease;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.lane.LaneWorker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/// Lets a writer send to a sink or an exchange only while every lane that writes there has lately confirmed that it is
/// not evicted. Stages share the rejects, and lanes share the exchanges.
///
/// A sink has a [Lease] of its own. An exchange has many partitions that are often quiet, so those share one for each
/// lane that feeds them. Forwards need none, since no job code computes them and their readers drop repeats.
final class OutputGuards {
    private record Feeder(LaneWorker lane, Lease lease) {}

    private final WriterContext context;
    private final List<LaneWorker> lanes;
    private final Predicate<LaneId> isHalted;
    private final Set<Partition> sinks = new HashSet<>();
    private final Map<Partition, List<Feeder>> feeders = new HashMap<>();

    /// @param lanes a live view of those whose ledgers the writer is reading
    /// @param isHalted such a lane produces nothing, and can confirm nothing
    OutputGuards(WriterContext context, List<LaneWorker> lanes, Predicate<LaneId> isHalted) {
        this.context = context;
        this.lanes = lanes;
        this.isHalted = isHalted;
    }

    void add(LaneWorker lane) {
        for (Partition sink : sinksOf(lane)) {
            if (sinks.add(sink)) {
                context.log().appender(sink).guard(() -> confirm(sink));
            }
        }
        Feeder feeder = new Feeder(lane, new Lease(context.clock(), lane.confirmation::ask));
        for (Partition exchange : context.layout().exchangesFedBy(lane.id.stage())) {
            feeders.computeIfAbsent(exchange, this::gate).add(feeder);
        }
    }

    private List<Feeder> gate(Partition exchange) {
        List<Feeder> own = new ArrayList<>();
        context.log().appender(exchange).gate(connectionAgeNs -> allow(own, connectionAgeNs));
        return own;
    }

    /// Each lease is renewed at half of its term, so a writer that keeps sending never waits. A lane that
    /// is paused, or has yet to catch up with its ledger, has no output and is not asked.
    private boolean allow(List<Feeder> own, long connectionAgeNs) {
        long connectedNs = context.clock().nowNs() - connectionAgeNs;
        boolean isAllowed = true;
        for (Feeder feeder : own) {
            if (feeder.lane().isInformed() && !isHalted.test(feeder.lane().id)) {
                feeder.lease().prepare(connectedNs);
                isAllowed &= feeder.lease().allows(connectedNs);
            }
        }
        return isAllowed;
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
