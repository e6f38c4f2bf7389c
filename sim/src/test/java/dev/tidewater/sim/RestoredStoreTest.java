package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.invariant.OutputEqualsReference;
import dev.tidewater.sim.state.RealStore;
import dev.tidewater.sim.workload.Traffic;
import dev.tidewater.sim.workload.Workload;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.testing.KnownBug;
import org.junit.jupiter.api.Test;

class RestoredStoreTest {
    /// Only each lane's first record is trimmed, so the backup's checkpoints and the input would do to go on.
    @Test
    @KnownBug(id = "K2-16", failsWith = "output since the restore")
    void checkpointsThatABackupBringsBackAreUsed() {
        Workload workload = Traffic.draw(new Dice(3));
        Layout layout = workload.layout();
        Scheduler scheduler = new Scheduler(null);
        Setup setup = DamagedStoreTest.realState(Setup.standard(3, 1).withStandbys(0));
        World world = World.of(layout, setup, scheduler, new Dice(1));
        Cluster cluster = new Cluster(world);
        OutputEqualsReference outputs = new OutputEqualsReference(layout, world.brokers());
        new Ledgers(layout, world.brokers(), scheduler).watch(outputs);
        workload.feed(world, 60 * SECOND);
        scheduler.runFor(20 * SECOND);
        Runnable putBack = ((RealStore) world.store()).backUp();
        layout.lanes().stream().map(world::input).forEach(input -> input.trim(Math.min(1, input.end())));
        scheduler.runFor(25 * SECOND);

        cluster.nodes().forEach(Node::kill);
        putBack.run();
        cluster.workers().forEach(worker -> worker.drive().wipe());
        cluster.nodes().forEach(Node::start);
        scheduler.runFor(90 * SECOND);
        cluster.nodes().forEach(Node::kill);

        assertThat(outputs.due().size()).as("missing output since the restore").isZero();
    }
}
