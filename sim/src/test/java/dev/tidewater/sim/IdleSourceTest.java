package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import org.junit.jupiter.api.Test;

/// The time of an idle source stands still, so a handoff there waits for a time that is long past.
class IdleSourceTest {
    @Test
    void theTimeForWhichNothingWasWantedDoesNotCountAsWaiting() {
        try (Scene scene = new Scene(Setup.standard(2, 1), 2)) {
            scene.pass(10);
            scene.send("key", "a");
            scene.pass(29);
            SimPartition slow = scene.world.input(new LaneId(0, 0));
            slow.holdAt(slow.end());
            String other = scene.leader().owners().getLast().worker().equals("w1") ? "w2" : "w1";
            var _ = scene.leader().move(0, BinSet.of(3), other, Tenure.AT_ONCE, Start.NOW);
            scene.world.scheduler().runFor(800 * MS);
            assertThat(scene.problems()).isEmpty();

            slow.release();
            scene.pass(5);
            assertThat(scene.leader().owners().getLast().worker()).isEqualTo(other);
            assertThat(scene.problems()).isEmpty();
        }
    }
}
