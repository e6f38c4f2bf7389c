package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Janitor;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Only each lane's first record is trimmed, so an older checkpoint and the input would do to go on. No worker's disk
/// is
/// left.
class RestoredStoreTest {
    private final Workload workload = Traffic.draw(new Dice(3));
    private final Layout layout = workload.layout();
    private final Scheduler scheduler = new Scheduler(null);
    private final World world =
            World.of(layout, DamagedStoreTest.realState(Setup.standard(3, 1).withStandbys(0)), scheduler, new Dice(1));
    private final Cluster cluster = new Cluster(world);
    private final OutputEqualsReference outputs = new OutputEqualsReference(layout, world.brokers());
    private final RealStore store = (RealStore) world.store();

    @BeforeEach
    void start() {
        new Ledgers(layout, world.brokers(), scheduler).watch(outputs);
        Janitor.employ(cluster, _ -> {}, 1);
        workload.feed(world, 60 * SECOND);
        scheduler.runFor(20 * SECOND);
        layout.lanes().stream().map(world::input).forEach(input -> input.trim(Math.min(1, input.end())));
    }

    @AfterEach
    void stop() {
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void checkpointsThatABackupBringsBackAreUsed() {
        outlast(store.backUp());
    }

    @Test
    void aPowerCutThatKeepsTheDeletionsAndNotTheWritesLosesNothing() {
        outlast(store.stopSyncing());
    }

    private void outlast(Runnable harm) {
        scheduler.runFor(25 * SECOND);
        cluster.nodes().forEach(Node::kill);
        harm.run();
        cluster.workers().forEach(worker -> worker.drive().wipe());
        cluster.nodes().forEach(Node::start);
        scheduler.runFor(90 * SECOND);

        assertThat(outputs.due().size()).as("missing output").isZero();
        assertThat(requireNonNull(cluster.leader()).status().problems()).isEmpty();
    }
}
