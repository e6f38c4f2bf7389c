package dev.tidewater.sim.fault;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.world.Machine;
import java.util.List;

/// The faults in which a process sleeps for longer than the brokers remember a fence. On waking, it hears of its
/// eviction only late. Each leaves just one of the rules standing that keep its output out of the sinks.
public final class Sleeps {
    public static final List<Fault> KINDS =
            List.of(Fault.HIBERNATION, Fault.SUSPENSION, Fault.SUSPENSION_WITH_OPEN_CONNECTIONS);

    /// The fence comes some seconds after the sleep begins.
    static final long LEAST_NS = Brokers.USUAL_MEMORY.keptMs() * MS + 10 * SECOND;

    /// Longer than a lease, a late packet and a stale leader's lag together.
    private static final FenceMemory SHORT_MEMORY = new FenceMemory(20_000, FenceMemory.KAFKA_DEFAULTS.idleMs());

    private Sleeps() {}

    /// Returns what wakes the machine.
    static Runnable begin(Fault kind, Machine machine, World world) {
        if (kind == Fault.HIBERNATION) {
            world.brokers().setMemory(SHORT_MEMORY, Brokers.USUAL_MEMORY);
            machine.pause();
        } else {
            machine.suspend();
        }
        if (kind == Fault.SUSPENSION_WITH_OPEN_CONNECTIONS) {
            world.brokers().setMemory(SHORT_MEMORY, SHORT_MEMORY);
        }
        String ledger = world.layout().clusterLedger().topic();
        Runnable heal = world.network()
                .cut((from, to) -> to.equals(machine)
                        && (from instanceof Machine
                                || (from instanceof SimPartition partition
                                        && partition.name().topic().equals(ledger))));
        return () -> {
            machine.resume();
            world.scheduler().after(SECOND, () -> {
                heal.run();
                machine.correctWallClock();
            });
        };
    }
}
