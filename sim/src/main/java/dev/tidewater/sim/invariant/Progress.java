package dev.tidewater.sim.invariant;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Step;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.WriterThread;
import dev.tidewater.sim.state.SimBackend;
import dev.tidewater.sim.world.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Once faults stop, the cluster settles: all output arrives, every move completes or rolls back, each bin has one
/// living owner, and nobody holds a bin or a pin that it has no use for.
public final class Progress implements Invariant {
    private static final long LOOK_EVERY_NS = 200 * Scheduler.MS;
    static final long LIMIT_NS = 90 * Scheduler.SECOND;

    private final Cluster cluster;
    private final Ledgers ledgers;
    private final OutputEqualsReference outputs;
    private final ForwardsHaveNoGap forwards;

    public Progress(Cluster cluster, Ledgers ledgers, OutputEqualsReference outputs, ForwardsHaveNoGap forwards) {
        this.cluster = cluster;
        this.ledgers = ledgers;
        this.outputs = outputs;
        this.forwards = forwards;
    }

    /// Runs the world until it has settled, and `meanwhile` before each look at it.
    public void await(Runnable meanwhile) {
        await(meanwhile, 0);
    }

    /// The same, with the time that the log takes for each output that does arrive added to the limit.
    ///
    /// Bridged records that are stamped ahead may hold up nothing else.
    /// The world has to settle again once their time has come.
    public void await(Runnable meanwhile, long logNsPerOutput) {
        settle(meanwhile, logNsPerOutput);
        Scheduler scheduler = cluster.world().scheduler();
        if (outputs.leavesOutCopies()) {
            scheduler.runFor((outputs.latestOwnTimeMs() - scheduler.wallMs()) * Scheduler.MS);
            settle(meanwhile, logNsPerOutput);
        }
    }

    private void settle(Runnable meanwhile, long logNsPerOutput) {
        long sentBefore = outputs.matched();
        Scheduler scheduler = cluster.world().scheduler();
        long deadlineNs = scheduler.nowNs() + LIMIT_NS;
        for (String lack; (lack = lack()) != null; scheduler.runFor(LOOK_EVERY_NS)) {
            if (scheduler.nowNs() > deadlineNs + (outputs.matched() - sentBefore) * logNsPerOutput) {
                Coordinator leader = cluster.leader();
                throw broken(lack
                        + (leader == null
                                ? ""
                                : "; problems: " + leader.status().problems()));
            }
            meanwhile.run();
        }
    }

    private @Nullable String lack() {
        Coordinator leader = cluster.leader();
        if (leader == null) {
            return "there is no single leader";
        }
        String unowned = ownershipLack(leader.status().workers().stream()
                .filter(worker -> worker.demoted() != null)
                .map(StatusView.WorkerView::name)
                .toList());
        if (unowned != null) {
            return unowned;
        }
        if (forwards.outstanding() > 0) {
            return forwards.outstanding() + " records were not forwarded";
        }
        if (!outputs.due().isEmpty()) {
            return "output is due, such as " + outputs.due().getFirst() + " in "
                    + outputs.due().getFirst().lane();
        }
        if (outputs.outstanding() > 0) {
            return "time stands still, and " + outputs.outstanding() + " outputs wait for it";
        }
        StatusView status = leader.status();
        if (status.movesPending() > 0) {
            return "moves are pending: "
                    + leader.moves().stream()
                            .filter(move -> move.state() == Step.State.PENDING)
                            .toList();
        }
        if (status.upgrades().lanesPending() > 0) {
            return "lanes have not recorded an upgrade: " + status.upgrades();
        }
        if (status.store() != null && status.store().damagedFiles() > 0) {
            return "the store is still damaged";
        }
        if (cluster.workers().stream().anyMatch(WorkerNode::isLeaving)) {
            return "a worker cannot leave";
        }
        return status.running() ? null : "status says that the job is not running";
    }

    /// @param demoted the workers that follow bins for their trial, beside the standbys
    private @Nullable String ownershipLack(List<String> demoted) {
        Map<Long, Integer> pinned = new HashMap<>();
        for (LaneId lane : cluster.world().layout().lanes()) {
            LaneLedger ledger = ledgers.of(lane);
            for (int bin : ledger.all().toArray()) {
                BinStatus status = ledger.status(bin);
                Tenure head = status.head();
                if (head == null || !head.equals(status.newest()) || ledger.cut(bin) == null) {
                    return "a bin has no settled owner: " + new Bin(lane, bin) + ", " + status;
                }
                if (!ledger.openSenders().areSettled(bin)) {
                    return "a bin's open senders are not settled: " + new Bin(lane, bin) + ", "
                            + ledger.openSenders().all();
                }
                long onTrial = status.pins().keySet().stream()
                        .filter(writer -> !status.hasTenure(writer))
                        .map(cluster::writer)
                        .filter(thread -> thread != null
                                && demoted.contains(thread.writer().worker()))
                        .count();
                if (status.pins().size() - onTrial
                        > 1 + cluster.world().setup().coordinator().standbys()) {
                    return "a bin has too many followers: " + new Bin(lane, bin) + ", " + status;
                }
                for (long writer : status.pins().keySet()) {
                    pinned.merge(writer, 1, Integer::sum);
                    if (cluster.writer(writer) == null) {
                        return "a dead writer holds a bin: #" + writer + ", " + new Bin(lane, bin);
                    }
                }
            }
            if (!ledger.unfenced().isEmpty()) {
                return "evicted writers are not fenced: " + ledger.unfenced() + " in lane " + lane;
            }
        }
        for (WorkerNode worker : cluster.workers()) {
            for (WriterThread thread : worker.threads()) {
                int wanted = pinned.getOrDefault(thread.writer().id(), 0);
                if (thread.backend() instanceof SimBackend state && state.openBins() != wanted) {
                    return "a writer has the wrong number of bins open: %s has %d for %d"
                            .formatted(thread.writer(), state.openBins(), wanted);
                }
            }
        }
        return null;
    }
}
