package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import org.junit.jupiter.api.Test;

class LateHeartbeatTest {
    @Test
    void aDrainIsAcceptedWhileTheOnlyOtherWorkersHeartbeatIsLate() {
        try (Scene scene = new Scene(Setup.standard(2, 1).withStandbys(0), 2)) {
            scene.pass(20);
            String drained = scene.leader().status().workers().getFirst().name();
            Node other = scene.cluster.workers().getLast();
            other.machine().pause();
            scene.world.scheduler().runFor(900 * MS);

            var plan = scene.leader().drain(drained);
            scene.world.scheduler().runFor(100 * MS);
            other.machine().resume();
            scene.pass(30);

            assertThat(plan).isCompleted();
            assertThat(scene.leader().status().workers().getFirst().bins()).isZero();
            assertThat(scene.leader().status().movesPending()).isZero();
        }
    }

    @Test
    void soIsAMoveToThatWorker() {
        try (Scene scene = new Scene(Setup.standard(2, 1).withStandbys(0), 2)) {
            scene.pass(20);
            var workers = scene.leader().status().workers();
            var _ = scene.leader().move(0, BinSet.of(0), workers.getFirst().name(), 0, Start.NOW);
            scene.pass(20);
            int before = scene.leader().status().workers().getLast().bins();
            Node other = scene.cluster.workers().getLast();
            other.machine().pause();
            scene.world.scheduler().runFor(900 * MS);

            var _ = scene.leader().move(0, BinSet.of(0), workers.getLast().name(), 0, Start.NOW);
            scene.world.scheduler().runFor(100 * MS);
            other.machine().resume();
            scene.pass(30);

            assertThat(scene.leader().status().workers().getLast().bins()).isEqualTo(before + 1);
        }
    }
}
