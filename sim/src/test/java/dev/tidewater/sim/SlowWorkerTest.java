package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.plan.Step;
import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.testing.KnownBug;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A bin is handed from one worker to another at a planned time, just after a third has paused. That one has no part
/// in the move and no bin of the later stage, and is back too soon to be evicted.
class SlowWorkerTest {
    private static final long PAUSE_MS = 900;
    private static final long PROMPT_MS = 100;

    @Test
    void aHandoffInTheFirstStageDoesNotWaitForIt() {
        assertThat(handoffMs(0, PAUSE_MS)).isLessThan(PROMPT_MS);
    }

    @Test
    void aHandoffInALaterStageIsPromptWithoutThePause() {
        assertThat(handoffMs(1, 0)).isLessThan(PROMPT_MS);
    }

    @Test
    void aHandoffInALaterStageDoesNotWaitForIt() {
        assertThat(handoffMs(1, PAUSE_MS)).isLessThan(PROMPT_MS);
    }

    @Test
    @KnownBug(id = "K2-43", failsWith = "the handoff's time")
    void norDoesItWithoutStandbys() {
        assertThat(handoffMs(1, PAUSE_MS, 0)).as("the handoff's time").isLessThan(PROMPT_MS);
    }

    @Test
    void aFirstStageWithTheDefaultPartitioningAnswersWhileOneWorkerIsPaused() {
        try (Scene scene = new Scene(Setup.standard(2, 1), 2)) {
            scene.pass(10);
            String ownerOfFirstBin = scene.leader().owners().getFirst().worker();
            scene.cluster.workers().stream()
                    .map(WorkerNode::machine)
                    .filter(machine -> !machine.name().equals(ownerOfFirstBin))
                    .forEach(Machine::pause);
            IntStream.range(0, 40).forEach(key -> scene.send("key-" + key, "event"));
            scene.world.scheduler().runFor(PAUSE_MS * MS / 2);

            assertThat(scene.output()).as("the answers during the pause").isNotEmpty();
        }
    }

    private static long handoffMs(int stage, long pauseMs) {
        return handoffMs(stage, pauseMs, 1);
    }

    /// From the planned time to the step's end.
    private static long handoffMs(int stage, long pauseMs, int standbys) {
        Load load = new Load(Extra.LATER_STAGE, 500, 50, 0, 0);
        try (LoadedScene scene = new LoadedScene(Setup.standard(8, 1).withStandbys(standbys), 4, 32, load)) {
            scene.scheduler.runFor(3 * SECOND);
            scene.feed(2);
            List<History.Span> owners = scene.leader().owners();
            History.Span moved = owners.stream()
                    .filter(span -> span.stage() == stage)
                    .findFirst()
                    .orElseThrow();
            Set<String> involved = owners.stream()
                    .filter(span -> span.stage() > 0 || span.equals(moved))
                    .map(History.Span::worker)
                    .collect(toSet());
            List<Machine> others = scene.cluster.workers().stream()
                    .map(WorkerNode::machine)
                    .filter(machine -> !involved.contains(machine.name()))
                    .toList();
            String to = others.getFirst().name();
            Machine slow = others.getLast();
            assertThat(slow.name()).isNotEqualTo(to);
            long plannedMs = scene.nowMs() + 4_000;

            var _ = scene.leader().move(stage, BinSet.of(moved.bin()), to, plannedMs, Start.NOW);
            scene.scheduler.after(3_900 * MS, slow::pause);
            scene.scheduler.after((3_900 + pauseMs) * MS, slow::resume);
            scene.feed(6);

            MoveView move = scene.leader().moves().getLast();
            assertThat(move.state()).isEqualTo(Step.State.COMPLETED);
            return requireNonNull(move.endedMs()) - plannedMs;
        }
    }
}
