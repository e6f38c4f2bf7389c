package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.state.StateHabits;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A takeover from a slow store, whose replay meets a cold cell in every 200 events. The bins have so many files that
/// copying them takes far longer than the replay need.
class FarReplayTest {
    private static final int FILES = 60;
    private static final int HOT_KEYS = 16;
    private static final int EVENTS = 20_000;
    private static final int COLD_ONE_IN = 200;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coldCellsAreFetchedFromFarAheadOfTheCursor(boolean isTakerKilled) {
        Setup setup = Setup.standard(2, 1)
                .withStandbys(0)
                .withCheckpointInterval(200)
                .withState(new StateHabits(false, 400 * MS, 0, Integer.MAX_VALUE, Integer.MAX_VALUE));
        try (Scene scene = new Scene(setup)) {
            for (int round = 0; round < FILES; round++) {
                IntStream.range(0, HOT_KEYS).forEach(key -> scene.send("hot" + key, "before"));
                scene.pass(1);
            }
            long before = scene.sink.end();
            WorkerNode taker = scene.cluster.workers().getLast();
            scene.cluster.workers().forEach(WorkerNode::kill);
            IntStream.range(0, EVENTS)
                    .forEach(event ->
                            scene.send(event % COLD_ONE_IN == 0 ? "cold" + event : "hot" + event % HOT_KEYS, "v"));
            scene.cluster.workers().forEach(worker -> worker.drive().wipe());
            scene.cluster.workers().forEach(WorkerNode::start);
            scene.await(() -> scene.sink.end() > before + 100);
            if (isTakerKilled) {
                taker.kill();
            }
            long startMs = scene.world.scheduler().wallMs();
            scene.await(() -> scene.sink.end() >= before + EVENTS);
            long tookMs = scene.world.scheduler().wallMs() - startMs;
            scene.pass(2);

            assertThat(tookMs).isLessThan(1_700);
            assertThat(scene.output()).hasSize(FILES * HOT_KEYS + EVENTS);
            assertThat(scene.output()).filteredOn("v 1"::equals).hasSize(EVENTS / COLD_ONE_IN);
        }
    }
}
