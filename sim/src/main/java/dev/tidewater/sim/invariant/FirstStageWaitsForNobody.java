package dev.tidewater.sim.invariant;

import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.cluster.WriterThread;
import dev.tidewater.sim.workload.Workload;
import dev.tidewater.testkit.Output;
import java.util.List;

/// In steady state a first-stage bin waits for no other worker and no coordinator.
public final class FirstStageWaitsForNobody implements Invariant {
    /// A worker that held its bins only on a coordinator's lease would pass a probe that ended sooner.
    private static final long LONGER_THAN_ANY_TIMEOUT_NS = 12 * SECOND;

    private final Cluster cluster;
    private final World world;
    private final Ledgers ledgers;
    private final OutputEqualsReference outputs;

    public FirstStageWaitsForNobody(Cluster cluster, Ledgers ledgers, OutputEqualsReference outputs) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.ledgers = ledgers;
        this.outputs = outputs;
    }

    /// Pauses all processes of a settled cluster but one worker, sends more input, and expects that worker's part.
    ///
    /// @param ownReadsNs how long a read of its own disk may still take. The others are paused for that time too.
    public void probe(Workload workload, long ownReadsNs) {
        WorkerNode survivor = world.dice().pick(cluster.workers());
        List<Node> others =
                cluster.nodes().stream().filter(node -> !node.equals(survivor)).toList();
        world.scheduler().note(() -> "PROBE pauses all but " + survivor.machine());
        others.forEach(node -> node.machine().pause());
        world.scheduler().runFor(ownReadsNs);
        awaitLevel(survivor);
        expectItsPart(survivor, workload);
        world.scheduler().runFor(LONGER_THAN_ANY_TIMEOUT_NS);
        expectItsPart(survivor, workload);
        others.forEach(node -> node.machine().resume());
    }

    /// A worker that owes no output may still be replaying ticks, or input whose output has been sent. That too must
    /// end without the others.
    private void awaitLevel(WorkerNode survivor) {
        long deadlineNs = world.scheduler().nowNs() + Progress.LIMIT_NS;
        while (!survivor.threads().stream().allMatch(WriterThread::isLevelWithSources)) {
            if (world.scheduler().nowNs() > deadlineNs) {
                throw broken(survivor.machine() + " does not catch up with its sources by itself");
            }
            world.scheduler().runFor(SECOND / 100);
        }
    }

    private void expectItsPart(WorkerNode survivor, Workload workload) {
        workload.feed(world, SECOND / 2);
        world.scheduler().runFor(SECOND / 2);
        List<Output> due = outputs.due();
        world.scheduler().runFor(3 * SECOND);
        awaitPause();
        for (Output output : outputs.due()) {
            if (due.contains(output) && isSteadyOn(survivor, output)) {
                throw broken(survivor.machine() + " has not sent " + output);
            }
        }
    }

    /// With the smallest budgets a worker sends one output in each trip to the log. While it does, it waits for nobody.
    private void awaitPause() {
        long deadlineNs = world.scheduler().nowNs() + Progress.LIMIT_NS;
        for (long sent = -1; sent != outputs.matched() && world.scheduler().nowNs() < deadlineNs; ) {
            sent = outputs.matched();
            world.scheduler().runFor(SECOND / 5);
        }
    }

    private boolean isSteadyOn(WorkerNode worker, Output output) {
        Stage stage = world.layout().stage(output.lane().stage());
        byte[] key = output.key();
        if (stage.kind() != Stage.Kind.SOURCE || key == null || key.length == 0) {
            return false;
        }
        int hash = KeyHash.of(key, 0, key.length);
        int lane = output.lane().index();
        BinStatus status = ledgers.of(new LaneId(stage.index(), lane))
                .status(stage.laneOf(hash) == lane ? stage.binOf(hash) : Stage.HOUSEKEEPING_BIN);
        Tenure head = status.head();
        return head != null
                && head.equals(status.newest())
                && worker.threads().stream().anyMatch(thread -> thread.writer().equals(head.writer()));
    }
}
