package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.sim.cluster.Node;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A source gains partitions under load, and its producers use those before any node has heard of them.
@Tag("slow")
class GrownSourceTest {
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 12000", "3, 12000"})
    void aRestoredJobGoesOnFromBeforeTheirFirstRecord(long seed, long afterMs) throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(seed, 1_000)) {
            scene.passMs(afterMs);
            scene.addPartitions();
            scene.passMs(3_000);
            assertThat(scene.problems()).contains("the source in was given more partitions");
            assertThat(scene.accept(scene.keepState()))
                    .hasValueSatisfying(why -> assertThat(why).contains("cannot be kept"));
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();

            scene.replace();
            scene.demandRight();
        }
    }

    @Test
    void partitionsThatAreAddedAtATakeoverUndoIt() throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(1, 1_000)) {
            scene.resize(2);
            scene.addPartitions();
            scene.passMs(3_000);
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();

            scene.replace();
            scene.demandRight();
        }
    }

    @Test
    void nothingTakesTheJobPastItsStop() throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(4, 1_000)) {
            scene.passMs(12_000);
            scene.addPartitions();
            scene.passMs(3_000);
            Map<Partition, Long> backup = scene.backUp();
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();

            assertThat(scene.beginSavepoint("live", false))
                    .hasValueSatisfying(why -> assertThat(why).contains("--final"));
            assertThat(scene.beginSavepoint("cancelled", true)).isEmpty();
            scene.await(() -> scene.lastSavepoint().state() == SavepointRun.State.SAVING);
            assertThat(scene.ask(leader -> leader.savepoints().cancel())).isEmpty();
            scene.job().nodes().forEach(Node::kill);
            scene.job().nodes().forEach(Node::start);
            scene.passMs(10_000);
            assertThat(scene.problems()).contains("goes no further");

            assertThat(scene.lose(ResizeLossScene.Part.LEDGER, backup)).isTrue();
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            scene.replace();
            scene.demandRight();
        }
    }

    @Test
    void aSavepointThatIsUnderWayFailsAndSaysWhy() {
        try (ResizeLossScene scene = new ResizeLossScene(1, 1_000)) {
            assertThat(scene.beginSavepoint("early", true)).isEmpty();
            scene.addPartitions();

            assertThat(scene.awaitSavepoint().reason()).contains("gained partitions");
        }
    }
}
