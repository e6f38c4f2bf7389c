package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Setup;
import org.junit.jupiter.api.Test;

class LaterWindowsTest {
    /// About 270 windows of 4 ms each close together.
    @Test
    void aLaterStagesWindowDoesNotWaitForItsSendersClosingOfTheSameTime() {
        Load load = new Load(Extra.LATER_WINDOWS, 400, 100, MS / 10, 4 * MS);
        try (LoadedScene scene = new LoadedScene(Setup.standard(1, 1).withStandbys(0), 1, 64, load)) {
            scene.feed(6);
            long fromMs = scene.nowMs();
            scene.feed(16);

            assertThat(scene.waitMs(LoadedScene.EXTRAS, 1, fromMs, scene.nowMs()))
                    .isLessThan(200);
        }
    }
}
