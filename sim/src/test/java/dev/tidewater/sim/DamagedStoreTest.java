package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.ForwardsHaveNoGap;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.invariant.OutputEqualsReference;
import dev.tidewater.sim.invariant.Progress;
import dev.tidewater.sim.state.RealStore;
import dev.tidewater.sim.state.StateHabits;
import dev.tidewater.sim.workload.Traffic;
import dev.tidewater.sim.workload.Workload;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/// The production backend, with input trimmed so closely that no bin could be rebuilt from it.
@ParameterizedClass
@ValueSource(ints = {0, 1})
@Tag("slow")
class DamagedStoreTest {
    private final Workload workload = Traffic.draw(new Dice(3));
    private final Layout layout = workload.layout();
    private final Scheduler scheduler = new Scheduler(null);
    private final int standbys;
    private final World world;
    private final Cluster cluster;
    private final Ledgers ledgers;
    private final OutputEqualsReference outputs;
    private final Progress progress;
    private final RealStore store;
    private final Runnable loseEveryFile;
    private final WorkerNode first;

    DamagedStoreTest(int standbys) {
        this.standbys = standbys;
        world = World.of(
                layout,
                realState(Setup.standard(3, 1).withStandbys(standbys).withInputRetention(0)),
                scheduler,
                new Dice(1));
        cluster = new Cluster(world);
        ledgers = new Ledgers(layout, world.brokers(), scheduler);
        outputs = new OutputEqualsReference(layout, world.brokers());
        progress = new Progress(cluster, ledgers, outputs, new ForwardsHaveNoGap(layout, world.brokers(), outputs));
        store = (RealStore) world.store();
        loseEveryFile = store.backUp();
        first = cluster.workers().getFirst();
    }

    static Setup realState(Setup usual) {
        return new Setup(
                usual.workers(),
                usual.threads(),
                usual.coordinators(),
                usual.worker(),
                usual.coordinator(),
                new StateHabits(true, 5 * MS, 0, 1, 1),
                usual.delayUs(),
                usual.batchRecords());
    }

    @BeforeEach
    void start() {
        ledgers.watch(outputs);
        Janitor.employ(cluster, _ -> {});
        workload.feed(world, 60 * SECOND);
        scheduler.runFor(20 * SECOND);
        assertThat(inputStarts()).anyMatch(start -> start > 0);
    }

    @AfterEach
    void stop() {
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void aTakeoverWaitsForTheKilledOwnersDiskUnlessThereIsAStandby() {
        first.kill();
        loseEveryFile.run();
        scheduler.runFor(30 * SECOND);
        if (standbys == 0) {
            assertThat(status().problems()).anyMatch(problem -> problem.contains("corrupt or gone in the store"));
            assertThat(outputs.due()).isNotEmpty();
        } else {
            assertThat(status().binsWaiting()).isZero();
        }

        first.start();
        settle();
    }

    @Test
    void aDrainEndsAfterTheStoreWasPutBack() {
        Runnable putBack = backUp();
        scheduler.runFor(25 * SECOND);
        putBack.run();
        var drain = requireNonNull(cluster.leader()).drain("w1");
        settle();
        assertThat(drain).isCompleted();
        assertThat(status().workers().getFirst().bins()).isZero();
    }

    @Test
    void aBinThatHasJustMovedOutlivesItsNewOwnerAndAStoreThatIsPutBack() {
        Runnable putBack = backUp();
        scheduler.runFor(25 * SECOND);
        var leader = requireNonNull(cluster.leader());
        int to = leader.owners().getFirst().worker().equals("w1") ? 2 : 1;
        var _ = leader.move(0, BinSet.of(0), "w" + to, Tenure.AT_ONCE, Start.NOW);
        for (int waitedMs = 0; status().handoffs() == 0; waitedMs++) {
            assertThat(waitedMs).isLessThan(30_000);
            scheduler.runFor(MS);
        }

        WorkerNode newOwner = cluster.workers().get(to - 1);
        newOwner.kill();
        putBack.run();
        scheduler.runFor(10 * SECOND);
        newOwner.start();
        settle();
    }

    @Test
    void damageThatNobodyReadsIsFoundAndRepaired() {
        layout.lanes().forEach(lane -> store.damage(lane, new Dice(5)));
        scheduler.runFor(15 * SECOND);
        cluster.workers().forEach(worker -> {
            worker.kill();
            worker.drive().wipe();
            worker.start();
        });
        settle();
    }

    @Test
    void inputStaysWhileCheckpointsThatAreNotWholeGoOn() {
        for (int i = 0; i < 200; i++) {
            loseEveryFile.run();
            scheduler.runFor(10 * MS);
        }
        List<Long> starts = inputStarts();
        for (int i = 0; i < 2_000; i++) {
            loseEveryFile.run();
            scheduler.runFor(10 * MS);
        }
        assertThat(inputStarts()).isEqualTo(starts);
        settle();
        assertThat(inputStarts()).isNotEqualTo(starts);
    }

    /// Bins with standbys have so few checkpoints that only the store of the start is sure to lack one.
    private Runnable backUp() {
        return standbys == 0 ? store.backUp() : loseEveryFile;
    }

    private void settle() {
        scheduler.runFor(45 * SECOND);
        progress.await(() -> {});
        assertThat(requireNonNull(status().store()).repairedFiles()).isPositive();
        assertThat(status().problems()).isEmpty();
    }

    private List<Long> inputStarts() {
        return layout.lanes().stream().map(lane -> world.input(lane).start()).toList();
    }

    private StatusView status() {
        return requireNonNull(cluster.leader()).status();
    }
}
