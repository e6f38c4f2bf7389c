package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.state.RealStore;
import dev.tidewater.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A power cut takes the store's latest files and the workers' disks. The lane's first record has been trimmed.
class DoubleLossTest {
    @Test
    void binsGoBackToTheirReserve() {
        assertThat(outputAfterCut(false)).last().isEqualTo("d 4");
    }

    @Test
    @KnownBug(id = "kept-2", failsWith = "output since the cut")
    void theyDoSoIfKafkaHasLostItsEndToo() {
        assertThat(outputAfterCut(true)).as("output since the cut").last().isEqualTo("d 3");
    }

    private static List<String> outputAfterCut(boolean doesKafkaLose) {
        try (Scene scene =
                new Scene(DamagedStoreTest.realState(Setup.standard(2, 1).withStandbys(0)))) {
            Janitor.employ(scene.cluster, _ -> {}, 1);
            scene.pass(5);
            scene.send("key", "a");
            scene.pass(30);
            scene.source.trim(1);
            Runnable cut = ((RealStore) scene.world.store()).stopSyncing();
            scene.send("key", "b");
            scene.pass(25);
            long end = scene.source.end();
            scene.send("key", "c");
            scene.pass(5);

            scene.cluster.nodes().forEach(Node::kill);
            cut.run();
            scene.cluster.workers().forEach(worker -> worker.drive().wipe());
            if (doesKafkaLose) {
                scene.world.brokers().goBack(scene.source, end);
            }
            scene.cluster.nodes().forEach(Node::start);
            scene.pass(20);
            if (doesKafkaLose) {
                scene.acceptLosses();
            }
            scene.send("key", "d");
            scene.pass(90);
            return scene.output();
        }
    }
}
