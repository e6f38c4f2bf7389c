package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.sim.cluster.Setup;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/// What is shown of a plan for later, beside one for now.
class ScheduledPlanTest {
    @Test
    void aScheduledRebalanceGetsNoCreditForAnothersSteps() {
        try (Scene scene = new Scene(Setup.standard(1, 1))) {
            scene.pass(10);
            scene.cluster.addWorker();
            scene.pass(3);
            var later =
                    scene.leader().rebalance(Start.at(scene.world.scheduler().wallMs() + 86_400_000));
            scene.await(later::isDone);
            assertThat(later.join().stepsPending()).isPositive();
            var now = scene.leader().rebalance(Start.NOW);
            scene.await(now::isDone);
            scene.pass(30);

            assertThat(scene.leader().plan(now.join().id()).stepsCompleted()).isPositive();
            assertThat(scene.leader().plan(later.join().id()).stepsCompleted())
                    .as("the steps done by a plan that has not begun")
                    .isZero();
        }
    }

    @Test
    void aPreviewNamesAScheduledPlanUntilThatIsCancelled() {
        try (Scene scene = new Scene(Setup.standard(1, 1))) {
            scene.pass(10);
            scene.cluster.addWorker();
            scene.pass(3);
            long startMs = scene.world.scheduler().wallMs() + 86_400_000;
            var later = scene.leader().rebalance(Start.at(startMs));
            scene.await(later::isDone);

            assertThat(warningsOfAPreview(scene))
                    .singleElement()
                    .asString()
                    .contains(
                            "plan " + later.join().id(),
                            Instant.ofEpochMilli(startMs).toString());

            scene.await(scene.leader().cancel(later.join().id())::isDone);
            assertThat(warningsOfAPreview(scene)).isEmpty();
        }
    }

    private static List<String> warningsOfAPreview(Scene scene) {
        var preview = scene.leader().rebalance(Start.DRY_RUN);
        scene.await(preview::isDone);
        return preview.join().warnings();
    }
}
