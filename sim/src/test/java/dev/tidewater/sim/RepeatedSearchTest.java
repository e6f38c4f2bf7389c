package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A lane's first stamp is confirmed behind a backlog, and its owner dies before the first checkpoint.
class RepeatedSearchTest {
    @Test
    void aSuccessorDoesNotSearchTheBacklogAgain() {
        Setup usual = Setup.standard(1, 1).withCheckpointInterval(3_600_000);
        try (Scene scene =
                new Scene(new Setup(1, 1, 1, usual.worker(), usual.coordinator(), usual.state(), 8_000, 3))) {
            IntStream.range(0, 6_000).forEach(_ -> scene.send("key", "event"));
            long firstNs = untilNextAnswerNs(scene);

            scene.cluster.workers().forEach(WorkerNode::kill);
            scene.pass(1);
            scene.cluster.workers().forEach(WorkerNode::start);

            assertThat(untilNextAnswerNs(scene)).as("the successor's wait").isLessThan(firstNs / 2);
        }
    }

    /// In simulated time.
    private static long untilNextAnswerNs(Scene scene) {
        long startNs = scene.world.scheduler().nowNs();
        int before = scene.output().size();
        scene.await(() -> scene.output().size() > before);
        return scene.world.scheduler().nowNs() - startNs;
    }
}
