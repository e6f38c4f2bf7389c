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

// The fleet job on four simulated workers. It prints the time from an event's append to its score's, and the lanes'
// control records. Run it on the simulator's class path, with a partitioning and the least and most ms of a way to a broker.

void main(String[] args) {
    for (long seed = 1; seed <= 3; seed++) {
        Layout layout = new Layout(Flow.graphOf(new FleetJob(), Map.of("partitioning", args[0])), new JobSpec(4, 32, 2, 8, "secret", Map.of()));
        World world = World.of(layout, Setup.standard(4, 1), new Scheduler(null), new Dice(seed));
        Dice dice = new Dice(seed);
        world.network().slow((from, to) -> from instanceof SimPartition || to instanceof SimPartition,
                () -> dice.scale(Long.parseLong(args[1]) * MS, Long.parseLong(args[2]) * MS));
        new Ledgers(layout, world.brokers(), world.scheduler()).watch(new OutputEqualsReference(layout, world.brokers()));
        var _ = new Cluster(world);
        world.scheduler().runFor(15 * SECOND);
        new Traffic(layout, FleetValues::next, 2_000, 3_000, 0, 0).feed(world, 4 * SECOND);
        world.scheduler().runFor(5 * SECOND);
        long[] waits = world.brokers().partitions("fleet.scores").stream()
                .flatMap(partition -> partition.records().stream())
                .mapToLong(record -> record.timestampMs() - OutputPosition.read(Slice.of(record.payload().headers().get(OutputPosition.HEADER))).timeMs())
                .sorted().toArray();
        long controls = world.brokers().partitions("fleet.telemetry").stream()
                .flatMap(partition -> partition.records().stream()).filter(record -> record.payload().key() == null).count();
        System.out.printf("p50 %d p99 %d of %d, %d controls; ", waits[waits.length / 2], waits[waits.length * 99 / 100], waits.length, controls);
    }
    System.out.println();
    System.exit(0);
}
