package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Partitioning;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.log.SimPartition;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Well-placed events of a source that takes any partitioner wait in the log, and not in agendas.
class GateTest {
    private static int atHome(int home, int round) {
        return home;
    }

    private static Ledgers ledgersOf(TimedRun run) {
        return new Ledgers(run.world.layout(), run.world.brokers(), run.world.scheduler());
    }

    /// For each lane, the time of the last event that had gone to an agenda by its checkpoint.
    private static List<Long> keptThroughMs(Ledgers ledgers, long checkpointsFromMs) {
        List<Checkpoint> current = IntStream.range(0, TimedRun.LANES)
                .mapToObj(lane -> ledgers.of(new LaneId(0, lane)).status(0).current())
                .toList();
        assertThat(current).allMatch(checkpoint -> checkpoint.timeMs() >= checkpointsFromMs);
        return current.stream()
                .map(checkpoint -> requireNonNull(checkpoint.order()))
                .map(SourceOrder::keptThroughMs)
                .toList();
    }

    @Test
    void theBacklogOfAnOutageNeverBecomesState() {
        try (TimedRun run = new TimedRun(Partitioning.ANY)) {
            Ledgers ledgers = ledgersOf(run);
            run.send(3, GateTest::atHome);
            long outageMs = run.world.scheduler().wallMs();
            run.sendWithNoWorkers(300, GateTest::atHome);
            run.world.scheduler().runFor(60 * SECOND);

            run.assertAll();
            assertThat(keptThroughMs(ledgers, outageMs + 299_000)).allMatch(timeMs -> timeMs < outageMs);
        }
    }

    @Test
    void eventsWaitInTheLogAgainAfterMisplacedOnes() {
        try (TimedRun run = new TimedRun(Partitioning.ANY)) {
            Ledgers ledgers = ledgersOf(run);
            run.send(3, GateTest::atHome);
            long strayMs = run.world.scheduler().wallMs();
            run.send(3, (home, _) -> (home + 1) % TimedRun.LANES);
            run.send(10, GateTest::atHome);
            run.world.scheduler().runFor(60 * SECOND);

            run.assertAll();
            assertThat(keptThroughMs(ledgers, strayMs + 12_000))
                    .allMatch(timeMs -> timeMs >= strayMs && timeMs < strayMs + 4_000);
        }
    }

    @Test
    void aMisplacedRecordInABacklogCountsAtItsOwnTime() {
        try (TimedRun run = new TimedRun(Partitioning.ANY)) {
            run.send(3, GateTest::atHome);
            run.sendWithNoWorkers(40, (home, round) -> round == 20 ? (home + 1) % TimedRun.LANES : home);

            run.assertAll();
        }
    }

    /// Lane 1 is the key's home, and records of one time go by their partitions.
    @Test
    void anEventGoesBeforeAWaitingCopyOfItsMillisecondFromALaterPartition() {
        try (TimedRun run = new TimedRun(Partitioning.ANY)) {
            run.send(3, GateTest::atHome);
            run.sendOne(3, "4");
            long strayMs = run.world.input(new LaneId(0, 3)).records().getLast().timestampMs();
            SimPartition home = run.world.input(new LaneId(0, 1));
            home.setClock(_ -> strayMs);
            run.world.scheduler().runFor(200 * MS);
            run.sendOne(1, "3");
            home.setClock(trueMs -> trueMs);
            run.world.scheduler().runFor(2 * SECOND);

            assertThat(run.read("seen", "k0")).containsExactly("0", "1", "2", "3", "4");
        }
    }

    @Test
    void anOlderJobGetsItsGateWithTheNewRules() {
        try (TimedRun run = new TimedRun(Formats.SIXTH)) {
            Ledgers ledgers = ledgersOf(run);
            long rulesMs = run.awaitNewRules();
            run.send((int) (rulesMs - run.world.scheduler().wallMs()) / 1_000 + 15, GateTest::atHome);
            long outageMs = run.world.scheduler().wallMs();
            run.sendWithNoWorkers(20, GateTest::atHome);
            run.world.scheduler().runFor(60 * SECOND);

            run.assertAll();
            assertThat(keptThroughMs(ledgers, outageMs + 19_000))
                    .allMatch(timeMs -> timeMs > rulesMs && timeMs < outageMs);
        }
    }

    @Test
    void eventsThatWaitInTheLogCountAsLag() {
        try (TimedRun run = new TimedRun(Partitioning.ANY)) {
            run.send(5, GateTest::atHome);
            SimPartition held = run.world.input(new LaneId(0, 0));
            held.holdAt(held.end());
            run.send(10, GateTest::atHome);

            assertThat(run.cluster.leader().latency().getLast().lagMs()).isGreaterThan(5_000);
            assertThat(run.cluster.leader().status().problems())
                    .anyMatch(problem -> problem.startsWith("in has waited"));
        }
    }

    /// About 270 timers or windows of 4 ms each fall due together, on one thread. A frontier then takes a few long
    /// cycles.
    @ParameterizedTest
    @EnumSource(names = {"TIMERS", "WINDOWS"})
    void eventsPassAClosingAsADeclaredSourcesDo(Extra extra) {
        assertThat(longestWaitMs(extra, Partitioning.ANY)).isLessThan(longestWaitMs(extra, Partitioning.JAVA) + 120);
    }

    private static long longestWaitMs(Extra extra, Partitioning partitioning) {
        Load load = new Load(extra, 400, 100, MS / 10, 4 * MS);
        try (LoadedScene scene = new LoadedScene(Setup.standard(1, 1).withStandbys(0), 2, 64, load, partitioning)) {
            scene.feed(6);
            long fromMs = scene.nowMs();
            scene.feed(11);

            assertThat(scene.waitMs(LoadedScene.EXTRAS, 1, fromMs, scene.nowMs()))
                    .as("the closing's length")
                    .isGreaterThan(1_000);
            return scene.waitMs(LoadedScene.ANSWERS, 1, fromMs, scene.nowMs());
        }
    }
}
