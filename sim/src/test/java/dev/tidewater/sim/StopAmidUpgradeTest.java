package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Partitioning;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.fault.Archivist;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// A lane that has stopped for a final savepoint reads no further, so no other lane may wait for it to do so.
@Tag("slow")
class StopAmidUpgradeTest {
    @Test
    void aLaneThatStillWaitsForMisplacedRecordsReachesTheStopOfOneThatDoesNot() {
        try (TimedRun run = new TimedRun(Partitioning.ANY)) {
            doChores(run.cluster);
            run.send(10, (home, _) -> home);
            for (int lane = 0; lane < TimedRun.LANES; lane++) {
                run.announce(lane, Partitioning.JAVA, lane == 0 ? 100 : 3_000);
            }
            run.send(1, (home, _) -> home);

            var taken = requireNonNull(run.cluster.leader()).savepoints().take("place", true, 0);
            Scene.await(run.world.scheduler(), taken::isDone);

            assertThat(awaitEnd(run.cluster).state()).isEqualTo(SavepointRun.State.WHOLE);
        }
    }

    @Test
    void aLaterStageReachesTheStopThoughItsSenderHearsOfAnEarlierUpgradeOnlyAfterIt() {
        try (Scene scene = Scene.inLaterStage(Setup.standard(2, 1), Scene::count)) {
            doChores(scene.cluster);
            scene.send("a", "first");
            scene.pass(10);
            long stopMs = scene.world.brokers().wallMs() + 1_500;
            var _ = scene.leader().savepoints().take("place", true, stopMs);
            scene.pass(1);

            Runnable heal = scene.world.network().cut((_, to) -> to.equals(scene.source));
            var _ = scene.leader().upgrade(2, "1", stopMs - 200);
            scene.await(() -> scene.world.brokers().wallMs() == stopMs);
            scene.send("a", "second");
            heal.run();

            assertThat(awaitEnd(scene.cluster).state()).isEqualTo(SavepointRun.State.WHOLE);
            assertThat(scene.output()).containsExactly("first 1");
        }
    }

    private static void doChores(Cluster cluster) {
        cluster.world().scheduler().every(50 * MS, () -> Archivist.doChores(cluster));
    }

    private static SavepointRun awaitEnd(Cluster cluster) {
        Scene.await(cluster.world().scheduler(), () -> last(cluster).state().isOver());
        return last(cluster);
    }

    private static SavepointRun last(Cluster cluster) {
        return requireNonNull(cluster.leader()).savepoints().view().runs().getLast();
    }
}
