package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.view.LatencySample;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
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
    void aLoneEventThatWaitsForPausedWorkersShows() {
        try (Scene scene = afterASilence(4)) {
            scene.cluster.workers().forEach(worker -> worker.machine().stall(600 * MS));
            long sentMs = scene.world.scheduler().wallMs();
            scene.send("key", "late");
            scene.pass(5);

            assertThat(scene.world.brokers().partitions("out").stream().flatMap(sink -> sink.records().stream()))
                    .anyMatch(answer -> answer.timestampMs() >= sentMs + 600);
            assertThat(worstP99Us(scene)).as("the wait of a lone event").isBetween(500_000L, 600_000 + PROMPT_US);
        }
    }

    @Test
    void aResizesSilentCatchingUpIsNoLatency() {
        List<Scheduler> spending = new ArrayList<>();
        try (Scene scene = new Scene(Setup.standard(1, 1).withRealState(), 1, before -> {
            spending.forEach(scheduler -> scheduler.spend(5 * MS));
            return before;
        })) {
            spending.add(scene.world.scheduler());
            Resizer resizer = new Resizer(scene.cluster, _ -> {});
            scene.world.scheduler().every(20 * MS, () -> scene.send("key", "v"));
            scene.pass(10);
            // Slow chores leave the new layout a backlog, and slow calls make that last.
            scene.world.scheduler().every(5_000 * MS, () -> Archivist.doChores(scene.cluster));
            var _ = scene.leader().resizes().begin(new Sizes(1, 8, 1, 1));
            scene.await(() -> resizer.result().isPresent());
            Cluster next = resizer.result().orElseThrow();
            scene.pass(5);
            List<LatencySample> samples = requireNonNull(next.leader()).latency();
            next.nodes().forEach(Node::kill);

            assertThat(samples.getLast().p99Us()).isPositive();
            assertThat(samples).allMatch(sample -> sample.worstP99Us() < 1_500_000);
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
