package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.world.Machine;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Eight workers answer each event, and pass it to a later stage. Those that are held up own no bin of that stage.
class HedgingTest {
    private static final Load LOAD = new Load(Extra.LATER_STAGE, 500, 100, 0, 0);
    private static final long ALLOWED_MS = 150;

    private final AtomicInteger hedges = new AtomicInteger();

    private LoadedScene warmScene(int lanes, int standbys) {
        LoadedScene scene = new LoadedScene(Setup.standard(8, 1).withStandbys(standbys), lanes, 32, LOAD);
        for (LaneId lane : scene.world.layout().lanes()) {
            scene.world.brokers().partition(scene.world.layout().ledger(lane)).observe(stored -> {
                LedgerRecord record = LedgerCodec.decode(
                        stored.payload().key(), stored.payload().value(), LedgerRecord.class);
                hedges.addAndGet(record instanceof LedgerRecord.Hedged ? 1 : 0);
            });
        }
        scene.feed(25);
        return scene;
    }

    private static List<Machine> firstStageOnly(LoadedScene scene) {
        List<History.Span> owners = scene.leader().owners();
        return scene.cluster.workers().stream()
                .map(WorkerNode::machine)
                .filter(machine -> owners.stream()
                        .noneMatch(span -> span.stage() > 0 && span.worker().equals(machine.name())))
                .toList();
    }

    /// How much longer than before the later stage's slowest output waits.
    private static long addedMs(LoadedScene scene, List<Machine> paused, long pauseMs) {
        long fromMs = scene.nowMs();
        paused.forEach(Machine::pause);
        scene.scheduler.after(pauseMs * MS, () -> paused.forEach(Machine::resume));
        scene.feed((int) (pauseMs / 1_000) + 3);
        scene.finish();
        return scene.waitMs(LoadedScene.EXTRAS, 1, fromMs - 100, Long.MAX_VALUE)
                - scene.waitMs(LoadedScene.EXTRAS, 1, fromMs - 3_000, fromMs - 100);
    }

    /// With eight lanes, no other owner shows how far the paused one's lane has come.
    @ParameterizedTest
    @CsvSource({"2, 300", "2, 900", "2, 4000", "8, 900"})
    void aLaterStageDoesNotWaitForAPausedOwner(int lanes, long pauseMs) {
        try (LoadedScene scene = warmScene(lanes, 1)) {
            assertThat(hedges).as("the hedges while nobody is late").hasValue(0);

            assertThat(addedMs(scene, firstStageOnly(scene).subList(0, 1), pauseMs))
                    .isLessThan(ALLOWED_MS);

            int before = hedges.get();
            scene.feed(2);
            assertThat(hedges).as("the hedges once the owner is back").hasValue(before);
        }
    }

    @Test
    void norForTwoThatStandByForEachOtherIfThereIsASecondStandby() {
        try (LoadedScene scene = warmScene(1, 2)) {
            assertThat(addedMs(scene, firstStageOnly(scene).subList(0, 2), 900)).isLessThan(ALLOWED_MS);
        }
    }
}
