package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.world.Machine;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LostLeaderTest {
    @AutoClose
    private final LoadedScene scene =
            new LoadedScene(Setup.standard(3, 1), 2, 8, new Load(Extra.LATER_STAGE, 50, 50, 0, 0));

    @Test
    void aLaterStageWaitsUnderASecondForOneWhoseProcessHasEnded() {
        scene.feed(8);
        long fromMs = scene.nowMs();
        scene.cluster.leaders().getFirst().kill();
        scene.feed(5);

        assertThat(scene.waitMs(LoadedScene.EXTRAS, 1, fromMs, scene.nowMs())).isBetween(200L, 1_000L);
    }

    @Test
    void oneThatOnlyPausesForASecondKeepsItsTerm() {
        scene.feed(8);
        long term = scene.leader().status().term();
        Machine machine = scene.cluster.leaders().getFirst().machine();
        machine.pause();
        scene.feed(1);
        machine.resume();
        scene.feed(3);

        assertThat(scene.leader().status().term()).isEqualTo(term);
    }
}
