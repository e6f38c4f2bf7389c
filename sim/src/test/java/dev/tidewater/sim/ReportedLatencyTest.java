package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.view.LatencySample;
import dev.tidewater.core.log.Partition;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The latency that the chart shows. A lone lane applies events as it reads them, and several wait for a frontier.
class ReportedLatencyTest {
    private static final long PROMPT_US = 200_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aSilenceIsNoLatencyWhenInputResumes(int lanes) {
        try (Scene scene = afterASilence(lanes)) {
            for (int i = 0; i < 1_500; i++) {
                scene.send("key" + i, "v");
                scene.world.scheduler().runFor(2 * MS);
            }
            assertThat(scene.leader().latency().getLast().p99Us()).isPositive();
            scene.pass(3);

            assertThat(scene.output()).hasSizeGreaterThan(1);
            assertThat(worstP99Us(scene)).isLessThan(PROMPT_US);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void norWhenItsLaneIsTakenOver(int lanes) {
        try (Scene scene = afterASilence(lanes)) {
            scene.cluster.workers().getFirst().kill();
            scene.pass(10);
            assertThat(scene.leader().owners()).allMatch(owner -> owner.worker().equals("w2"));

            assertThat(worstP99Us(scene)).isLessThan(PROMPT_US);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void butOneLateAnswerAfterASilenceShows(int lanes) {
        try (Scene scene = afterASilence(lanes)) {
            List<?> sinks = IntStream.range(0, lanes)
                    .mapToObj(lane -> scene.world.brokers().partition(new Partition("out", lane)))
                    .toList();
            var _ = scene.world.network().slow((from, _) -> sinks.contains(from), () -> 600 * MS);
            scene.send("key", "late");
            scene.pass(5);

            assertThat(worstP99Us(scene)).isBetween(500_000L, 600_000 + PROMPT_US);
        }
    }

    @Test
    @KnownBug(id = "dashboard-13", failsWith = "the wait of a lone event")
    void aLoneEventThatWaitsForPausedWorkersShows() {
        try (Scene scene = afterASilence(4)) {
            List<?> workers = scene.cluster.workers();
            Runnable mend = scene.world.network().slow((_, to) -> workers.contains(to), () -> 600 * MS);
            scene.send("key", "late");
            scene.world.scheduler().runFor(100 * MS);
            mend.run();
            scene.pass(5);

            assertThat(worstP99Us(scene)).as("the wait of a lone event").isGreaterThan(500_000L);
        }
    }

    private static Scene afterASilence(int lanes) {
        Scene scene = new Scene(Setup.standard(2, 1), lanes);
        scene.pass(15);
        scene.send("key", "first");
        scene.pass(50);
        return scene;
    }

    private static long worstP99Us(Scene scene) {
        return scene.leader().latency().stream()
                .mapToLong(LatencySample::worstP99Us)
                .max()
                .orElseThrow();
    }
}
