package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.invariant.DiskIsOnlyACache;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.state.StateHabits;
import java.util.IntSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Checkpoints are more frequent than usual where pins are to move, which they do after 240 intervals.
class StandbyReloadTest {
    private static final int KEYS = 20;

    @Test
    void everyBinKeepsAWarmStandby() {
        try (LoadedScene scene = new LoadedScene(setup(), 1, 12, new Load(Extra.NOTHING, 100, 5, 0, 0))) {
            scene.feed(15);
            IntSummaryStatistics without = new IntSummaryStatistics();
            scene.scheduler.every(
                    20 * MS, () -> without.accept(scene.leader().status().binsWithoutStandby()));

            scene.feed(150);
            assertThat(without.getMax()).isZero();

            scene.feed(100);
            assertThat(without.getMax())
                    .as("bins without a warm standby while pins move")
                    .isZero();
        }
    }

    /// The second takeover has only the store.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandbyWhosePinHasMovedStoresAllOfItsBinOnceItIsPromoted(boolean isStateReal) {
        Setup setup = withState(new StateHabits(isStateReal, 5 * MS, 0, 4, Integer.MAX_VALUE), 50)
                .withInputRetention(100);
        try (Scene scene = new Scene(setup)) {
            Ledgers ledgers = new Ledgers(scene.world.layout(), scene.world.brokers(), scene.world.scheduler());
            ledgers.watch(new DiskIsOnlyACache(ledgers, scene.world.store()));
            Janitor.employ(scene.cluster, ledgers::onDeletion);
            LaneLedger ledger = ledgers.of(new LaneId(0, 0));
            sendRounds(scene, 3);
            scene.cluster.workers().forEach(WorkerNode::kill);
            scene.cluster.workers().forEach(WorkerNode::start);
            sendRounds(scene, 60);
            assertThat(ledger.groups())
                    .flatExtracting(group -> group.status().pins().values())
                    .allMatch(pin -> pin.offset() > 40 * KEYS);

            scene.cluster.workers().getFirst().kill();
            sendRounds(scene, 3);
            for (WorkerNode worker : scene.cluster.workers()) {
                worker.kill();
                worker.drive().wipe();
                worker.start();
            }
            sendRounds(scene, 4);
            scene.await(() -> scene.output().size() == 70 * KEYS);
            assertThat(scene.output()).filteredOn("v 70"::equals).hasSize(KEYS);
        }
    }

    private static void sendRounds(Scene scene, int rounds) {
        for (int round = 0; round < rounds; round++) {
            IntStream.range(0, KEYS).forEach(key -> scene.send("k" + key, "v"));
            scene.pass(1);
        }
    }

    @Test
    void standbysOutlastAnOverloadAndAreWarmSoonAfterIt() {
        try (LoadedScene scene =
                new LoadedScene(Setup.standard(3, 1), 1, 12, new Load(Extra.NOTHING, 500, 60, 5 * MS, 0))) {
            scene.feed(15);
            scene.feed(8, 1_000);
            assertThat(scene.leader().status().binsWithoutStandby()).isPositive();
            scene.feed(30);
            assertThat(scene.leader().status().binsWithoutStandby()).isZero();
        }
    }

    /// A reload would have to outlast a heartbeat, or the leader might not hear of it.
    private static Setup setup() {
        return withState(new StateHabits(false, 400 * MS, 0, 4, Integer.MAX_VALUE), 500);
    }

    private static Setup withState(StateHabits state, long checkpointMs) {
        Setup usual = Setup.standard(3, 1).withCheckpointInterval(checkpointMs);
        return new Setup(
                3,
                1,
                usual.coordinators(),
                usual.worker(),
                usual.coordinator(),
                state,
                usual.delayUs(),
                usual.batchRecords());
    }
}
