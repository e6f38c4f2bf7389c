package dev.tidewater.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.node.Waits;
import dev.tidewater.tools.Machine;
import dev.tidewater.tools.load.Latencies.Summary;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WeatherTest {
    /// Some machines, and what has been done to them.
    private static final class Group {
        final Set<Integer> stopped = new HashSet<>();
        final Set<Integer> everStopped = new HashSet<>();
        int mostStopped;

        List<Machine> machines(int count) {
            return IntStream.range(0, count)
                    .<Machine>mapToObj(number -> new Machine() {
                        @Override
                        public void stop() {
                            set(number, true);
                        }

                        @Override
                        public void resume() {
                            set(number, false);
                        }
                    })
                    .toList();
        }

        synchronized void set(int number, boolean isStopped) {
            var _ = isStopped ? stopped.add(number) : stopped.remove(number);
            everStopped.add(number);
            mostStopped = Math.max(mostStopped, stopped.size());
        }

        synchronized boolean hasSeen(int machines, int atOnce) {
            return everStopped.size() >= machines && mostStopped >= atOnce;
        }
    }

    private static void await(Group group, int machines, int atOnce) {
        assertThat(Waits.until(Duration.ofMinutes(1), Duration.ofMillis(5), () -> group.hasSeen(machines, atOnce)))
                .isTrue();
    }

    @Test
    void aFifthOfEachGroupIsSlowAtATimeAndEveryMachineGetsItsTurn() {
        Group workers = new Group();
        Group brokers = new Group();

        try (var _ = new Weather(1, Instant.now(), 300, List.of(workers.machines(15), brokers.machines(3)))) {
            await(workers, 15, 3);
            await(brokers, 3, 1);
        }

        assertThat(workers.mostStopped).isEqualTo(3);
        assertThat(brokers.mostStopped).isEqualTo(1);
        assertThat(workers.stopped).isEmpty();
        assertThat(brokers.stopped).isEmpty();
    }

    @Test
    void theSeedFixesWhichAreSlow() {
        assertThat(firstSlow(7)).isEqualTo(firstSlow(7)).isNotEqualTo(firstSlow(8));
    }

    private static Set<Integer> firstSlow(long seed) {
        Group group = new Group();
        try (var _ = new Weather(seed, Instant.now(), 1e-6, List.of(group.machines(30)))) {
            await(group, 6, 1);
        }
        return group.everStopped;
    }

    @Test
    void aMedianIsComparedWithTheFloorsMedianAndASinkWithNoOutputHasNoRatio() {
        Map<String, Double> figures = Map.of("run_alerts_p50_ms", 30.0, "run_alerts_p99_ms", 100.0);

        assertThat(WeatherFigures.inFloors(Cases.named("W1"), figures, new Summary(1, 10, 40, 90, 95, 60)))
                .isEqualTo(Map.of("run_alerts_p50_floors", 3.0, "run_alerts_p99_floors", 2.5));
    }
}
