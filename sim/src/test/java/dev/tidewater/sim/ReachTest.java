package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import org.junit.jupiter.api.Test;

/// Restore points reach as far back as the input.
class ReachTest {
    @Test
    void theJobGoesBackToAnOldBackupOfKafka() {
        Setup setup = Setup.standard(1, 1).withStandbys(0).withPointReach(CoordinatorSettings.DEFAULT.pointReachMs());
        try (Scene scene = new Scene(setup)) {
            Janitor.employ(scene.cluster, _ -> {});
            scene.pass(15);
            send(scene, "a", 10);
            Runnable restore = scene.backUpKafka();
            send(scene, "lost", 1_510);
            scene.cluster.nodes().forEach(Node::kill);
            scene.pass(1);
            restore.run();
            scene.cluster.nodes().forEach(Node::start);
            scene.pass(30);
            scene.acceptLosses();
            send(scene, "b", 10);
            assertThat(scene.output()).containsExactly("a 1", "b 2");
        }
    }

    private static void send(Scene scene, String value, int seconds) {
        scene.send("key", value);
        scene.pass(seconds);
    }
}
