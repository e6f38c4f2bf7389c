package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.testing.KnownBug;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// Open bugs in going back to a restore point.
@Tag("slow")
class OpenRecoveryBugsTest {
    @Test
    @KnownBug(id = "tools-2", failsWith = "no restore point from before the loss is left")
    void theOriginalKeepsItsStateHoweverLongACloneHasRun() {
        try (Scene scene = new Scene(
                DamagedStoreTest.realState(Setup.standard(2, 1).withStandbys(0).withInputRetention(60_000)))) {
            Janitor.employ(scene.cluster, _ -> {}, 1);
            scene.pass(5);
            send(scene, "a", 700);
            send(scene, "b", 10);
            assertThat(scene.source.start()).isPositive();
            stopAndWipe(scene);
            Runnable switchKafka = scene.backUpKafka();
            scene.cluster.nodes().forEach(Node::start);
            send(scene, "clone's", 650);
            stopAndWipe(scene);

            switchKafka.run();
            scene.cluster.nodes().forEach(Node::start);
            scene.pass(20);
            scene.acceptLosses();
            send(scene, "c", 20);

            assertThat(scene.output()).containsExactly("a 1", "b 2", "c 3");
        }
    }

    private static void stopAndWipe(Scene scene) {
        scene.cluster.nodes().forEach(Node::kill);
        scene.cluster.workers().forEach(worker -> worker.drive().wipe());
        scene.pass(1);
    }

    private static void send(Scene scene, String value, int seconds) {
        scene.send("key", value);
        scene.pass(seconds);
    }
}
