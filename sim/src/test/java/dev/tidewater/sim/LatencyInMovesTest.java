package dev.tidewater.sim;

import static dev.tidewater.sim.LoadedScene.ANSWERS;
import static dev.tidewater.sim.LoadedScene.CLOSING_SECONDS;
import static dev.tidewater.sim.LoadedScene.EXTRAS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static dev.tidewater.sim.world.Scheduler.US;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Promise 4 in simulated time. One worker in four is drained, with no fault.
class LatencyInMovesTest {
    private static final int WORKERS = 4;
    private static final int PER_SECOND = 500;

    private record P99s(long steadyMs, long moveMs) {}

    @ParameterizedTest
    @CsvSource({"TIMERS, answers", "WINDOWS, extras"})
    void thePromiseHoldsWhereThreadsHaveTimeToSpare(Extra extra, String sink) {
        assertThatADrainKeepsThePromise(extra, 10, sink);
    }

    @Test
    @KnownBug(id = "K2-39", failsWith = "p99 of answers in the move")
    void itHoldsBesideCrowdsOfTimersWhereTheOtherThreadsEndUpFourFifthsBusy() {
        assertThatADrainKeepsThePromise(Extra.TIMERS, 60, ANSWERS);
    }

    @Test
    @KnownBug(id = "K1-33", failsWith = "p99 of extras in the move")
    void itHoldsForWindowsThatCloseOnThoseThreads() {
        assertThatADrainKeepsThePromise(Extra.WINDOWS, 60, EXTRAS);
    }

    /// The control of those two cases. What they show is the queueing on three threads, and no cost of the move.
    @ParameterizedTest
    @CsvSource({"TIMERS, answers", "WINDOWS, extras"})
    void suchADrainIsNoSlowerThanThreeWorkersAreWithNoMove(Extra extra, String sink) {
        Load load = load(extra, 60);
        try (LoadedScene scene = new LoadedScene(Setup.standard(WORKERS - 1, 1), 4, 256, load)) {
            scene.scheduler.runFor(5 * SECOND);
            scene.feed(12);
            long fromMs = scene.nowMs();
            scene.feed(4 * CLOSING_SECONDS);
            long toMs = scene.nowMs();
            scene.finish();

            assertThat(drain(load, sink).moveMs()).isLessThanOrEqualTo(scene.waitMs(sink, 0.99, fromMs, toMs) * 5 / 4);
        }
    }

    @Test
    void aColdCellHoldsUpNoOtherBin() {
        assertThat(answersToAColdKeyAndANewOne(false)).containsExactly("new 1", "cold 2");
    }

    @Test
    @KnownBug(id = "K2-42", failsWith = "the order of the answers")
    void aColdCellHoldsUpNoOtherKeyOfItsBin() {
        assertThat(answersToAColdKeyAndANewOne(true))
                .as("the order of the answers")
                .containsExactly("new 1", "cold 2");
    }

    private static void assertThatADrainKeepsThePromise(Extra extra, int busyPercent, String sink) {
        P99s p99s = drain(load(extra, busyPercent), sink);
        assertThat(p99s.moveMs()).as("p99 of %s in the move", sink).isLessThanOrEqualTo(2 * p99s.steadyMs());
    }

    /// @param busyPercent of each thread's time that its own events take before the drain
    private static Load load(Extra extra, int busyPercent) {
        return new Load(extra, 1_000, PER_SECOND, SECOND * busyPercent / 100 * WORKERS / PER_SECOND, 600 * US);
    }

    /// The drain begins three seconds before a closing. Both spans are whole windows, so each has its share of them.
    private static P99s drain(Load load, String sink) {
        try (LoadedScene scene = new LoadedScene(Setup.standard(WORKERS, 1), 4, 256, load)) {
            scene.scheduler.runFor(5 * SECOND);
            scene.feed(12);
            long steadyFromMs = scene.nowMs();
            scene.feed(CLOSING_SECONDS);
            long moveFromMs = scene.nowMs();

            var _ = scene.leader().drain("w1");
            do {
                scene.feed(CLOSING_SECONDS);
            } while (scene.leader().status().movesPending() > 0);
            long moveToMs = scene.nowMs();
            scene.finish();

            assertThat(scene.leader().status().workers().getFirst().bins()).isZero();
            return new P99s(
                    scene.waitMs(sink, 0.99, steadyFromMs, moveFromMs), scene.waitMs(sink, 0.99, moveFromMs, moveToMs));
        }
    }

    /// The first key's cell has to come from a slow disk, and the second key needs none.
    private static List<String> answersToAColdKeyAndANewOne(boolean isSameBin) {
        try (Scene scene = new Scene(Setup.standard(1, 1))) {
            scene.pass(2);
            scene.send("cold", "cold");
            scene.pass(1);
            scene.cluster.workers().getFirst().drive().setSlow(true);
            String other = IntStream.range(0, 100)
                    .mapToObj(i -> "key" + i)
                    .filter(key -> isSameBin == (binOf(scene, key) == binOf(scene, "cold")))
                    .findFirst()
                    .orElseThrow();

            scene.send("cold", "cold");
            scene.send(other, "new");
            scene.await(() -> scene.output().size() == 3);

            return scene.output().subList(1, 3);
        }
    }

    private static int binOf(Scene scene, String key) {
        byte[] bytes = key.getBytes(UTF_8);
        return scene.world.layout().stage(0).binOf(KeyHash.of(bytes, 0, bytes.length));
    }
}
