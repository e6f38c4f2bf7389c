package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.api.Flow;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.Layout;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.CoordinatorNode;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.ForwardsHaveNoGap;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.invariant.OutputEqualsReference;
import dev.tidewater.sim.invariant.Progress;
import dev.tidewater.sim.workload.FleetValues;
import dev.tidewater.sim.workload.Traffic;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.lang.management.ManagementFactory;
import java.util.Map;

/// Counts what a large cluster costs in control traffic, in steady state and while one worker is drained and another
/// dies. Outputs are checked against the reference. `sim/scale` starts it.
public final class Scale {
    private static final int LANES = 128;
    private static final int EVENTS_PER_SECOND = 5_000;
    private static final int PHASE_SECONDS = 5;

    private final World world;
    private final Traffic traffic;
    private final Cluster cluster;
    private final Progress progress;
    private long messages;
    private long messageBytes;
    private long ledgerRecords;

    private Scale(int workers) {
        JobSpec spec = new JobSpec(LANES, BinSet.MAX_BINS, 4, 64, "secret", Map.of());
        Layout layout = new Layout(Flow.graphOf(new FleetJob(), Map.of("window", "5s", "partitioning", "java")), spec);
        world = World.of(layout, Setup.standard(workers, 1), new Scheduler(null), new Dice(workers));
        traffic = new Traffic(layout, FleetValues::next, 100_000, EVENTS_PER_SECOND, 0, 0);
        Ledgers ledgers = new Ledgers(layout, world.brokers(), world.scheduler());
        OutputEqualsReference outputs = new OutputEqualsReference(layout, world.brokers());
        ledgers.watch(outputs);
        cluster = new Cluster(world);
        progress = new Progress(cluster, ledgers, outputs, new ForwardsHaveNoGap(layout, world.brokers(), outputs));
        cluster.tap((_, message) -> {
            messages++;
            messageBytes += Json.write(message).length;
        });
        world.brokers().partition(layout.clusterLedger()).observe(_ -> ledgerRecords++);
        layout.lanes()
                .forEach(lane -> world.brokers().partition(layout.ledger(lane)).observe(_ -> ledgerRecords++));
    }

    private void run() {
        progress.await(() -> {});
        measure("warm-up");
        measure("steady");
        cluster.leaders().getFirst().run(leader -> {
            var _ = leader.drain("w1");
        });
        cluster.workers().getLast().kill();
        measure("a drain and a death");
        progress.await(() -> {});
    }

    private void measure(String phase) {
        CoordinatorNode leader = cluster.leaders().getFirst();
        long realNs = leader.realNs();
        long startNs = System.nanoTime();
        long cpuNs = threadCpuNs();
        messages = 0;
        messageBytes = 0;
        ledgerRecords = 0;
        traffic.feed(world, PHASE_SECONDS * SECOND);
        world.scheduler().runFor(PHASE_SECONDS * SECOND);
        // The leader's share of the elapsed time is taken as its share of the thread's CPU time.
        double leaderShare = (double) (leader.realNs() - realNs) / (System.nanoTime() - startNs);
        int workers = world.setup().workers();
        double workerSeconds = (double) workers * PHASE_SECONDS;
        System.out.printf(
                "| %d | %s | %.0f | %.1f | %.2f | %.3f |%n",
                workers,
                phase,
                messages / workerSeconds,
                messageBytes / workerSeconds / 1_000,
                ledgerRecords / workerSeconds,
                leaderShare * (double) (threadCpuNs() - cpuNs) / (PHASE_SECONDS * SECOND));
    }

    private static long threadCpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    public static void main(String[] args) {
        System.out.println("| Workers | Phase | Messages/s a worker | kB/s a worker | Ledger records/s a worker"
                + " | Leader's cores |\n|---|---|---|---|---|---|");
        for (String workers : args) {
            new Scale(Integer.parseInt(workers)).run();
        }
    }
}
