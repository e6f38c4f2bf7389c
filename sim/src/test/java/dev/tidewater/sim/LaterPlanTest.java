package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Setup;
import org.junit.jupiter.api.Test;

class LaterPlanTest {
    @Test
    void aBinThatReachesALaterPlansDestinationEarlyGetsAStandby() {
        try (LoadedScene scene = new LoadedScene(Setup.standard(2, 1), 1, 8, new Load(Extra.NOTHING, 50, 10, MS, 0))) {
            scene.feed(10);
            Start later = Start.at(scene.nowMs() + 10 * 3_600_000L);
            var plan = scene.leader().move(0, BinSet.range(0, 8), "w1", Tenure.AT_ONCE, later);
            scene.feed(2);
            var _ = scene.leader().drain("w2");
            scene.feed(10);
            var _ = scene.leader().undrain("w2");
            scene.feed(60);

            assertThat(plan).isCompleted();
            assertThat(scene.leader().status().binsWithoutStandby())
                    .as("the bins without a standby")
                    .isZero();
        }
    }
}
