package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Step;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.workload.Shapes;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.restore.Division;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Open bugs in moves, takeovers, resizes and upgrades.
class OpenMoveBugsTest {
    @Test
    @KnownBug(id = "J-35", failsWith = "the time of the cut")
    void aMoveCutsAtItsNamedTimeBehindABridgeWithMuchLateness() {
        BridgeTime time = BridgeTime.ownTimestamps(Duration.ofSeconds(30), BridgeTime.Late.REJECT);
        try (Shop shop = new Shop(1, flow -> flow.bridge("in", TEXT, TEXT, time))) {
            shop.scheduler.every(Scheduler.SECOND, () -> shop.send(shop.kafka(), "in", "event"));
            shop.pass(40);
            String other = shop.leader().owners().getFirst().worker().equals("w1") ? "w2" : "w1";
            long namedMs = shop.scheduler.wallMs() + 5_000;
            var _ = shop.leader().move(0, BinSet.of(0), other, namedMs, Start.NOW);
            shop.pass(60);

            MoveView step = shop.leader().moves().getLast();
            assertThat(step.state()).isEqualTo(Step.State.COMPLETED);
            assertThat(step.cutMs()).as("the time of the cut").isEqualTo(namedMs);
        }
    }

    @Test
    @KnownBug(id = "K1-37", failsWith = "the tenures that sent one millisecond")
    void aTakeoverLeavesEachMillisecondToOneOwner() {
        try (Scene scene = new Scene(Setup.standard(1, 1))) {
            scene.pass(10);
            for (int event = 0; event < 5_000; event++) {
                scene.send("key", "a");
            }
            scene.await(() -> scene.sink.end() > 0);
            scene.cluster.workers().forEach(Node::kill);
            scene.cluster.workers().forEach(Node::start);
            scene.pass(30);

            List<OutputPosition> sent = scene.sink.records().stream()
                    .map(record -> record.payload().headers().get(OutputPosition.HEADER))
                    .map(header -> OutputPosition.read(Slice.of(header)))
                    .toList();
            assertThat(sent.size()).isEqualTo(5_000);
            assertThat(sent.stream()
                            .filter(output -> output.timeMs() == sent.getFirst().timeMs())
                            .map(OutputPosition::generation)
                            .distinct())
                    .as("the tenures that sent one millisecond")
                    .hasSize(1);
        }
    }

    @Test
    @KnownBug(id = "J-23", failsWith = "the files after a second division")
    void aNewLeaderUsesWhatTheLastHasDivided(@TempDir Path dir) throws IOException {
        try (Shop shop = new Shop(1, flow -> flow.source("in", Shop.TEXT, Shop.TEXT));
                CheckpointStore store =
                        CheckpointStore.open(dir.resolve("store").toString())) {
            shop.send(shop.kafka(), "in", "a");
            Savepoint savepoint = shop.stop();
            shop.restore(savepoint, shop.kafka(), Allowances.NONE);
            Division division = new Division(shop.kafka().layout(), store, Set.of(), Division.Means.ofProcess(dir));
            String folder = StoreFile.folder(new LaneId(0, 0));
            var _ = division.write(savepoint, Division.Part.ALL);
            List<String> written = store.list(folder);

            var _ = division.write(savepoint, Division.Part.ALL);

            assertThat(store.list(folder))
                    .as("the files after a second division")
                    .hasSameElementsAs(written);
        }
    }

    @Test
    @KnownBug(id = "J-34", failsWith = "the longest pause in the upgrade")
    void outputGoesOnThroughAnUpgradeThatAddsTopics() {
        try (Scene scene = Scene.reshapable(Setup.standard(2, 2), false)) {
            scene.pass(15);
            scene.world.scheduler().every(20 * Scheduler.MS, () -> scene.send("key", "a"));
            scene.pass(5);
            long usualMs = longestPauseMs(scene);

            scene.cluster.extend(Shapes.wiredFor(scene.world.layout(), 1));
            scene.await(() -> isRewired(scene));
            JobVersion newest =
                    JobVersion.newestOf(scene.leader().status().upgrades().versions());
            String id = Shapes.idAfter(newest.id(), 1);
            var upgrade = scene.leader()
                    .upgrade(
                            newest.number() + 1,
                            id,
                            0,
                            Shapes.changeTo(scene.world.layout(), id).exchanges());
            scene.pass(10);

            assertThat(upgrade).isCompleted();
            assertThat(scene.sink.records().getLast().timestampMs())
                    .isGreaterThan(scene.world.scheduler().wallMs() - 1_000);
            assertThat(longestPauseMs(scene))
                    .as("the longest pause in the upgrade")
                    .isLessThan(usualMs + 250);
        }
    }

    private static boolean isRewired(Scene scene) {
        try {
            return scene.cluster.leader() != null
                    && scene.leader().rewire(1, true).running();
        } catch (RefusedException _) {
            return false;
        }
    }

    private static long longestPauseMs(Scene scene) {
        var sent = scene.sink.records();
        long longestMs = 0;
        for (int index = 1; index < sent.size(); index++) {
            longestMs = Math.max(
                    longestMs,
                    sent.get(index).timestampMs() - sent.get(index - 1).timestampMs());
        }
        return longestMs;
    }
}
