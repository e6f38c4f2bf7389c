package dev.tidewater.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.guard.Hang;
import dev.tidewater.sim.cluster.Setup;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The second of a key's three events has been answered, and then breaks the job in every replay.
@Tag("slow")
class ForcedSkipTest {
    private final Guard guard = Guard.ofThisThread();
    private boolean isSick;

    @ParameterizedTest
    @CsvSource({"true, false, false", "false, false, false", "true, true, false", "true, false, true"})
    void aBinGoesOnPastAnInputThatWasSentAndFailsOnEveryReplay(boolean hangs, boolean keepsState, boolean isLater) {
        try (Scene scene = stuckScene(hangs, isLater)) {
            List<String> ids = ids(scene);
            assertThatThrownBy(() -> scene.leader().parkedBins().skip(ids)).hasMessageContaining("--force");

            var forced =
                    scene.leader().forceSkip(ids, keepsState ? new Recovery.KeepState(Map.of()) : Recovery.GO_BACK);
            scene.await(forced::isDone);
            isSick = false; // The job cannot tell the third event from the second.
            scene.pass(20);

            assertThat(requireNonNull(forced.join().getLast().outcome()).abandoned())
                    .isNotEmpty();
            assertThat(scene.output()).containsExactly("a 1", "b 2", "c 3", "c 2", "d 3");
            assertThat(scene.leader().status().rejected().total()).isOne();
            assertThat(scene.problems()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void retryLosesNothingOnceTheMachineIsWell(boolean hangs) {
        try (Scene scene = stuckScene(hangs, false)) {
            var _ = scene.leader().parkedBins().retry(ids(scene), null);
            scene.pass(1);
            awaitCountedOn(scene);

            isSick = false;
            var _ = scene.leader().parkedBins().retry(ids(scene), null);
            scene.pass(10);

            assertThat(scene.output()).containsExactly("a 1", "b 2", "c 3", "d 4");
            assertThat(ids(scene)).isEmpty();
        }
    }

    private Scene stuckScene(boolean hangs, boolean isLater) {
        Setup setup = Setup.standard(1, 1);
        UnaryOperator<String> step = before -> count(before, hangs);
        Scene scene = isLater ? Scene.inLaterStage(setup, step) : new Scene(setup, 1, step);
        scene.pass(isLater ? 0 : 5); // The later stage is to have no checkpoint yet.
        List.of("a", "b", "c").forEach(value -> scene.send("key", value));
        scene.await(() -> scene.output().size() == 3);
        isSick = true;
        scene.cluster.workers().getFirst().kill();
        scene.cluster.workers().getFirst().start();
        scene.send("key", "d");
        awaitCountedOn(scene);
        scene.pass(1_200); // Restore points come and go in that time.
        assertThat(scene.output()).hasSize(3);
        return scene;
    }

    private String count(String before, boolean hangs) {
        if (isSick && before.equals("1")) {
            // A failure of the machine stands in for the end of the process.
            throw hangs && guard.giveUp(new Hang("it waits", ""))
                    ? new OutOfMemoryError("Metaspace")
                    : new NoClassDefFoundError("Rare");
        }
        return Integer.toString(before.isEmpty() ? 1 : Integer.parseInt(before) + 1);
    }

    private static void awaitCountedOn(Scene scene) {
        scene.await(() -> scene.leader().parkedBins().views().stream()
                .anyMatch(input -> input.state() == StuckView.State.COUNTED_ON));
    }

    private static List<String> ids(Scene scene) {
        return scene.leader().status().stuck().stream().map(StuckView::id).toList();
    }
}
