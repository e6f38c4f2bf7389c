package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.sim.cluster.Setup;
import org.junit.jupiter.api.Test;

/// A bridge's first record is older than the job, so its time rests for 5 s before it follows the clock.
class RestingBridgeTest {
    @Test
    void aHandoffAfterTheRestCutsAtItsAgreedTime() {
        assertThat(handoffsThatFellBack(10)).isZero();
    }

    @Test
    void soDoesOneDuringIt() {
        assertThat(handoffsThatFellBack(0)).as("handoffs that fell back").isZero();
    }

    private static long handoffsThatFellBack(int afterSeconds) {
        try (Scene scene = Scene.bridged(Setup.standard(2, 1))) {
            scene.send("key", "a");
            scene.await(() -> !scene.output().isEmpty());
            scene.pass(afterSeconds);
            String owner = scene.leader().owners().getFirst().worker();
            var _ = scene.leader().move(0, BinSet.range(0, 4), owner, Tenure.AT_ONCE, Start.NOW);
            scene.pass(10);

            assertThat(scene.leader().status().handoffs()).isPositive();
            assertThat(scene.output()).containsExactly("a 1");
            return scene.leader().status().handoffsFellBack();
        }
    }
}
