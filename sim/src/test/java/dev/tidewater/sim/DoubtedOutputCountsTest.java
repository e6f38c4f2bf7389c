package dev.tidewater.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.log.Partition;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Kafka loses no input, so no output is abandoned. The replay then fails on an event.
@Tag("slow")
class DoubtedOutputCountsTest {
    enum Loss {
        SINK,
        /// The ledger's marks are all that is left of the output.
        WHOLE_SINK,
        SINK_OF_LATER_STAGE,
        EXCHANGE
    }

    private String failsAfter = "nothing";

    @ParameterizedTest
    @EnumSource
    void anEventWhoseOutputWasSentIsRejectedOnlyByForce(Loss loss) {
        try (Scene scene = halted(loss)) {
            failsAfter = "1";
            scene.acceptLosses();
            scene.pass(60);

            assertThat(scene.leader().status().rejected().total()).isZero();
            assertThat(scene.leader().parkedBins().views())
                    .extracting(StuckView::state)
                    .containsExactly(StuckView.State.COUNTED_ON);

            var forced = scene.leader()
                    .forceSkip(
                            List.of(scene.leader().status().stuck().getFirst().id()), Recovery.GO_BACK);
            scene.await(forced::isDone);
            failsAfter = "nothing"; // The job cannot tell the third event from the second.
            scene.pass(30);

            assertThat(requireNonNull(forced.join().getLast().outcome()).abandoned())
                    .isNotEmpty();
            assertThat(scene.standing()).containsExactly("a 1", "c 2", "d 3");
        }
    }

    @ParameterizedTest
    @EnumSource
    void oneThatCameDuringTheHaltIsRejectedAsUsual(Loss loss) {
        try (Scene scene = halted(loss)) {
            failsAfter = "4";
            scene.pass(10);
            scene.send("key", "e");
            scene.acceptLosses();
            scene.pass(60);

            assertThat(scene.leader().status().rejected().total()).isOne();
            assertThat(scene.standing()).containsExactly("a 1", "b 2", "c 3", "d 4");
            assertThat(scene.problems()).isEmpty();
        }
    }

    /// The sink loses all four answers at once, before a mark has counted them.
    @Test
    void norIsAnEventRejectedWhoseOutputNoMarkHadCounted() {
        try (Scene scene = halted(Loss.WHOLE_SINK, 0)) {
            failsAfter = "1";
            scene.acceptLosses();
            scene.pass(60);

            assertThat(scene.leader().status().rejected().total())
                    .as("the rejects of events that had been answered")
                    .isZero();
            assertThat(scene.leader().parkedBins().views())
                    .extracting(StuckView::state)
                    .containsExactly(StuckView.State.COUNTED_ON);
        }
    }

    private Scene halted(Loss loss) {
        return halted(loss, loss == Loss.WHOLE_SINK ? 12 : 0);
    }

    /// The loss begins before any seal that follows the events.
    private Scene halted(Loss loss, int afterSeconds) {
        Setup setup = Setup.standard(1, 1);
        Scene scene = loss == Loss.SINK || loss == Loss.WHOLE_SINK
                ? new Scene(setup, 1, this::count)
                : Scene.withLaterStage(setup, this::count);
        scene.pass(71);
        List.of("a", "b", "c", "d").forEach(value -> scene.send("key", value));
        scene.await(() -> scene.output().size() == 4);
        scene.pass(afterSeconds);
        Partition lost = loss == Loss.EXCHANGE ? scene.world.layout().stage(1).partition(0) : scene.sink.name();
        SimPartition partition = scene.world.brokers().partition(lost);
        scene.world.brokers().goBack(partition, loss == Loss.WHOLE_SINK ? 0 : partition.end() - 1);
        scene.pass(30);
        assertThat(scene.problems()).anyMatch(problem -> problem.contains("has lost records"));
        return scene;
    }

    private String count(String before) {
        if (before.equals(failsAfter)) {
            throw new NoClassDefFoundError("Rare");
        }
        return Scene.count(before);
    }
}
