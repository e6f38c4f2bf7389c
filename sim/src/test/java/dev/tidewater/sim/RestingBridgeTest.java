package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.plan.Step;
import dev.tidewater.sim.cluster.Setup;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// A bridged partition has been held up, so the bridge's time rests for 5 s before it follows the clock.
@Tag("slow")
class RestingBridgeTest {
    @Test
    void aHandoffAfterTheRestCutsAtItsAgreedTime() {
        assertThat(handoffsThatFellBack(10)).isZero();
    }

    @Test
    void soDoesOneDuringIt() {
        assertThat(handoffsThatFellBack(0)).as("handoffs that fell back").isZero();
    }

    @Test
    void aMoveAtANamedTimeThatFollowsOneDuringItDoesNotCutLate() {
        try (Scene scene = Scene.bridged(Setup.standard(2, 1))) {
            beginRest(scene);
            String first = scene.leader().owners().getFirst().worker();
            var _ = scene.leader().move(0, BinSet.range(0, 4), first, Tenure.AT_ONCE, Start.NOW);
            scene.pass(1);
            long namedMs = scene.world.scheduler().wallMs() + 2_000;
            var _ = scene.leader().move(0, BinSet.range(0, 4), first.equals("w1") ? "w2" : "w1", namedMs, Start.NOW);
            scene.pass(20);

            assertThat(scene.leader().status().movesPending()).isZero();
            assertThat(scene.output()).containsExactly("a 1");
            assertThat(scene.leader().status().handoffsFellBack())
                    .as("handoffs that missed their named time")
                    .isZero();
        }
    }

    @Test
    void aMoveAtANamedTimeThatIsHeldUpByOneDuringItIsRolledBack() {
        MoveView step = secondOfTwoMoves(2_000);

        assertThat(step.state()).isEqualTo(Step.State.ROLLED_BACK);
        assertThat(step.detail()).isEqualTo("an earlier move of its bins had not ended in time");
    }

    @Test
    void aMoveNeverCutsLateHoweverCloseItsTimeIsToTheEndOfTheRest() {
        List<MoveView> steps = LongStream.iterate(3_000, ms -> ms < 5_000, ms -> ms + 20)
                .mapToObj(RestingBridgeTest::secondOfTwoMoves)
                .toList();

        assertThat(steps.getFirst().state()).isEqualTo(Step.State.ROLLED_BACK);
        assertThat(steps.getLast().state()).isEqualTo(Step.State.COMPLETED);
    }

    private static void beginRest(Scene scene) {
        scene.send("key", "a");
        scene.await(() -> !scene.output().isEmpty());
        scene.source.holdAt(scene.source.end());
        scene.source.skip(1);
        scene.pass(2);
        scene.source.release();
    }

    /// Checks that the step either cut at its time or left the bins alone.
    private static MoveView secondOfTwoMoves(long noticeMs) {
        try (Scene scene = Scene.bridged(Setup.standard(2, 1))) {
            beginRest(scene);
            String first = scene.leader().owners().getFirst().worker().equals("w1") ? "w2" : "w1";
            String second = first.equals("w1") ? "w2" : "w1";
            var _ = scene.leader().move(0, BinSet.of(0), first, Tenure.AT_ONCE, Start.NOW);
            scene.pass(1);
            long namedMs = scene.world.scheduler().wallMs() + noticeMs;
            var _ = scene.leader().move(0, BinSet.of(0), second, namedMs, Start.NOW);
            scene.pass(20);

            assertThat(scene.output()).containsExactly("a 1");
            assertThat(scene.leader().status().handoffsFellBack())
                    .as("handoffs that missed their named time")
                    .isZero();
            return scene.leader().moves().getLast();
        }
    }

    private static long handoffsThatFellBack(int afterSeconds) {
        try (Scene scene = Scene.bridged(Setup.standard(2, 1))) {
            beginRest(scene);
            scene.pass(afterSeconds);
            String owner = scene.leader().owners().getFirst().worker();
            var _ = scene.leader().move(0, BinSet.range(0, 4), owner, Tenure.AT_ONCE, Start.NOW);
            scene.pass(10);

            assertThat(scene.leader().status().handoffs()).isPositive();
            assertThat(scene.output()).containsExactly("a 1");
            return scene.leader().status().handoffsFellBack();
        }
    }
}
