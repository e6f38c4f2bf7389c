import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.api.Flow;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.sim.cluster.*;
import dev.tidewater.sim.invariant.*;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.workload.*;
import dev.tidewater.sim.world.*;

// The fleet job on 48 simulated workers, where each way to or from a broker takes 3 to 16 ms, and each link 1 ms.
// It prints the time from an event's append to that of its output. Run it on the simulator's class path, with a seed.

void main(String[] args) {
    int lanes = 12;
    long seed = Long.parseLong(args[0]);
    Layout layout = new Layout(
            Flow.graphOf(new FleetJob(), Map.of("partitioning", "java")),
            new JobSpec(lanes, 8 * lanes, 2, 8, "secret", Map.of()));
    World world = World.of(layout, Setup.standard(4 * lanes, 1), new Scheduler(null), new Dice(seed));
    Dice dice = new Dice(seed);
    world.network().slow((from, to) -> from instanceof SimPartition || to instanceof SimPartition, () -> dice.scale(3 * MS, 16 * MS));
    world.network().slow((from, to) -> from instanceof Machine && to instanceof Machine, () -> MS);
    Ledgers ledgers = new Ledgers(layout, world.brokers(), world.scheduler());
    ledgers.watch(new OutputEqualsReference(layout, world.brokers()));
    var _ = new Cluster(world);
    world.scheduler().runFor(15 * SECOND);
    new Traffic(layout, FleetValues::next, 2_000, 6_000, 0, 0).feed(world, 5 * SECOND);
    world.scheduler().runFor(6 * SECOND);
    StringBuilder line = new StringBuilder();
    for (String topic : List.of("fleet.scores", "fleet.alerts")) {
        long[] waits = world.brokers().partitions().stream()
                .filter(partition -> partition.name().topic().equals(topic))
                .flatMap(partition -> partition.records().stream())
                .mapToLong(record -> record.timestampMs()
                        - OutputPosition.read(Slice.of(record.payload().headers().get(OutputPosition.HEADER))).timeMs())
                .sorted()
                .toArray();
        line.append("%s p50 %d, p99 %d of %d; "
                .formatted(topic, waits[waits.length / 2], waits[waits.length * 99 / 100], waits.length));
    }
    IO.println(line);
    System.exit(0);
}
