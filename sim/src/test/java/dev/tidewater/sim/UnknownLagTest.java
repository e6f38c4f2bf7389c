package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import org.junit.jupiter.api.Test;

class UnknownLagTest {
    @Test
    void aWorkerThatHasJustReturnedHasNoKnownLag() {
        try (Scene scene = new Scene(Setup.standard(1, 1))) {
            scene.pass(15);
            scene.cluster.workers().forEach(Node::kill);
            scene.send("k", "a");
            scene.pass(25);

            scene.cluster.workers().forEach(Node::start);
            scene.await(() -> worker(scene).alive());
            assertThat(worker(scene).lagUnknown()).isTrue();

            scene.pass(15);
            assertThat(worker(scene).lagUnknown()).isFalse();
        }
    }

    private static WorkerView worker(Scene scene) {
        return scene.leader().status().workers().getFirst();
    }
}
