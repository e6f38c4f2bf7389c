package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.ControlView;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Four workers with standbys, each of which begins with one lane. A lane's usual load takes 36% of a thread.
@Tag("slow")
class HotWorkersTest {
    private static final int USUAL_PER_SECOND = 180;
    private static final int KEYS = 1_000;

    private final Dice dice = new Dice(4);

    private static LoadedScene warmScene(Extra extra, boolean hasAutopilot) {
        LoadedScene scene = new LoadedScene(
                Setup.standard(4, 1), 4, 128, new Load(extra, KEYS, 4 * USUAL_PER_SECOND, 2 * MS, 4 * MS));
        scene.cluster.workers().forEach(WorkerNode::restartRoomy);
        scene.feed(20, 50);
        var _ = scene.leader().autopilot(hasAutopilot);
        scene.feed(3);
        assertThat(scene.leader().status().binsWithoutStandby()).isZero();
        return scene;
    }

    /// Sends each lane so many times its usual load.
    private void feed(LoadedScene scene, int seconds, double... times) {
        feedMs(scene, seconds * 1_000, times);
    }

    private void feedMs(LoadedScene scene, int durationMs, double... times) {
        Map<Integer, List<String>> keys = IntStream.range(0, KEYS)
                .mapToObj(number -> "k" + number)
                .collect(Collectors.groupingBy(name -> {
                    byte[] key = name.getBytes(UTF_8);
                    return scene.world.layout().stage(0).laneOf(KeyHash.of(key, 0, key.length));
                }));
        double[] owed = new double[times.length];
        for (int ms = 0; ms < durationMs; ms++) {
            for (int lane = 0; lane < times.length; lane++) {
                List<String> own = keys.getOrDefault(lane, List.of());
                for (owed[lane] += times[lane] * USUAL_PER_SECOND / 1_000; owed[lane] >= 1; owed[lane]--) {
                    scene.send(own.get(dice.below(own.size())));
                }
            }
            scene.scheduler.runFor(SECOND / 1_000);
        }
    }

    private static void assertThatNobodyIsBlamed(LoadedScene scene) {
        assertThat(scene.leader().status().workers())
                .allMatch(worker -> worker.demoted() == null && worker.evicted() == null);
    }

    @Test
    void aWorkerWhoseLoadTriplesIsRelievedInTwoSecondsOfOnlyItsExcess() {
        try (LoadedScene scene = warmScene(Extra.LATER_STAGE, true)) {
            long fromMs = scene.nowMs();
            feed(scene, 12, 3, 1, 1, 1);

            assertThat(scene.waitMs(LoadedScene.ANSWERS, 1, fromMs, fromMs + 11_000))
                    .isLessThan(150);
            // A later stage waits for that, and then for its tenth of the full thread.
            assertThat(scene.waitMs(LoadedScene.EXTRAS, 1, fromMs, fromMs + 11_000))
                    .isLessThan(250);
            for (String sink : List.of(LoadedScene.ANSWERS, LoadedScene.EXTRAS)) {
                assertThat(scene.waitMs(sink, 0.99, fromMs + 2_000, fromMs + 11_000))
                        .isLessThan(50);
            }
            assertThat(scene.leader().status().workers().getFirst().busy()).isBetween(0.4, 0.75);
            assertThatNobodyIsBlamed(scene);
        }
    }

    /// Its events ask for 137% of the thread. Each cycle of the longest kind would add to every later stage's wait.
    @Test
    void soIsOneWhoseLoadIsFarBeyondAThread() {
        try (LoadedScene scene = warmScene(Extra.LATER_STAGE, true)) {
            long fromMs = scene.nowMs();
            feed(scene, 4, 3.8, 1, 1, 1);

            assertThat(scene.waitMs(LoadedScene.EXTRAS, 1, fromMs, fromMs + 3_000))
                    .isLessThan(300);
        }
    }

    /// Its standbys hedge for it, and lack the time to follow all of its bins for long. So the first plan has to move
    /// enough of them, and soon.
    @ParameterizedTest
    @CsvSource({"4.2, 1.2", "4.4, 1.1"})
    void soIsOneWhoseStandbysHaveNoTimeToSpare(double hot, double others) {
        try (LoadedScene scene = warmScene(Extra.ALERTS, true)) {
            feed(scene, 2, others, others, others, others);
            long fromMs = scene.nowMs();
            feed(scene, 5, hot, others, others, others);

            for (String sink : List.of(LoadedScene.ANSWERS, LoadedScene.EXTRAS)) {
                assertThat(scene.waitMs(sink, 1, fromMs, fromMs + 4_000)).isLessThan(300);
                assertThat(scene.waitMs(sink, 0.99, fromMs + 2_000, fromMs + 4_000))
                        .isLessThan(100);
            }
        }
    }

    @Test
    void withoutTheAutopilotItKeepsItsBinsAndCarriesItsPartOfTheNextPeak() {
        try (LoadedScene scene = warmScene(Extra.NOTHING, false)) {
            long fromMs = scene.nowMs();
            feed(scene, 10, 3.3, 0.4, 0.4, 0.4);
            assertThat(scene.waitMs(LoadedScene.ANSWERS, 1, fromMs, scene.nowMs()))
                    .isGreaterThan(1_000);
            feed(scene, 25, 2.2, 2.2, 2.2, 2.2);

            assertThat(scene.waitMs(LoadedScene.ANSWERS, 0.99, fromMs + 30_000, fromMs + 34_000))
                    .isLessThan(50);
            assertThat(scene.leader().moves()).isEmpty();
            assertThatNobodyIsBlamed(scene);
        }
    }

    /// The other lanes are quieter meanwhile, which leaves the threads just the time to keep all standbys warm.
    @Test
    void aRushHourThatGoesRoundMovesNoBinTwice() {
        try (LoadedScene scene = warmScene(Extra.NOTHING, true)) {
            long fromMs = scene.nowMs();
            for (int hour = 0; hour < 8; hour++) {
                double[] times = {0.75, 0.75, 0.75, 0.75};
                times[hour % 4] = 3;
                feed(scene, 10, times);
            }

            List<MoveView> moves = scene.leader().moves();
            assertThat(moves.stream().flatMapToInt(move -> move.bins().stream()).boxed())
                    .isNotEmpty()
                    .doesNotHaveDuplicates();
            assertThat(scene.waitMs(LoadedScene.ANSWERS, 1, fromMs, fromMs + 79_000))
                    .isLessThan(400);
            assertThat(scene.waitMs(LoadedScene.ANSWERS, 0.99, fromMs + 40_000, fromMs + 79_000))
                    .as("the second round")
                    .isLessThan(50);
            assertThatNobodyIsBlamed(scene);
        }
    }

    /// Its events ask for 119% of the thread, and its three standbys hedge for it all the time.
    @Test
    void withoutTheAutopilotAnOverloadedWorkerIsLateButNotEvicted() {
        try (LoadedScene scene = warmScene(Extra.ALERTS, false)) {
            feed(scene, 16, 3.3, 1, 1, 1);

            StatusView.WorkerView hot = scene.leader().status().workers().getFirst();
            assertThat(hot.evicted()).isNull();
            assertThat(hot.lagMs()).isBetween(1_000L, 4_000L);
        }
    }

    /// It takes 64% of a thread. The leader learns only seconds later which bin that is.
    @Test
    void aHotKeyIsGivenRoom() {
        try (LoadedScene scene = warmScene(Extra.NOTHING, true)) {
            long fromMs = scene.nowMs();
            scene.scheduler.every(SECOND / 320, () -> scene.send("hot"));
            scene.feed(20);

            assertThat(scene.waitMs(LoadedScene.ANSWERS, 0.99, fromMs + 8_000, fromMs + 19_000))
                    .isLessThan(50);
            assertThatNobodyIsBlamed(scene);
        }
    }

    @Test
    void aKeyThatNeedsMoreThanAThreadIsNamedAsTheLimit() {
        try (LoadedScene scene = warmScene(Extra.NOTHING, true)) {
            scene.scheduler.every(SECOND / 520, () -> scene.send("hot"));
            scene.feed(25, 200);

            assertThat(scene.leader().status().problems())
                    .anyMatch(text -> text.startsWith("one key is the limit") && text.contains("'hot'"));
        }
    }

    /// Bins 0 to 31 are the first lane's. The first half is moved away and back, and a quarter is pinned where it is.
    @Test
    void binsThatAnOperatorHasPlacedStayUntilTheyAreReleasedAlsoUnderAnotherLeader() {
        try (LoadedScene scene = warmScene(Extra.NOTHING, true)) {
            for (String worker : List.of("w2", "w1")) {
                var _ = scene.leader().move(0, BinSet.range(0, 16), worker, 0, Start.NOW);
                scene.feed(4);
            }
            var _ = scene.leader().pin(0, BinSet.range(16, 24));
            scene.feed(1);
            scene.cluster.leaders().getFirst().kill();
            scene.feed(20, 50);
            long plans = scene.leader().plans().size();
            long fromMs = scene.nowMs();
            feed(scene, 5, 3, 1, 1, 1);

            assertThat(scene.leader().status().control().pins())
                    .containsExactly(new ControlView.PinView("w1", 0, BinSet.range(0, 24)));
            assertThat(scene.leader().plans().stream().skip(plans))
                    .isNotEmpty()
                    .allMatch(plan ->
                            requireNonNull(plan.reason()).matches("the bins of w1 asked for \\d+% of a thread.*"));
            assertThat(scene.leader().moves().stream()
                            .filter(move -> move.startedMs() != null && move.startedMs() >= fromMs)
                            .flatMapToInt(move -> move.bins().stream())
                            .boxed())
                    .as("the bins that are not pinned, of which one alone is too little to move")
                    .isSubsetOf(BinSet.range(24, 32).stream().boxed().toList())
                    .hasSizeGreaterThanOrEqualTo(7);
            assertThat(scene.leader().status().workers().getFirst().bins()).isBetween(24, 25);
            assertThat(scene.leader().status().control().hot()).containsOnlyKeys("w1");

            var _ = scene.leader().unpin(0, BinSet.EMPTY);
            feed(scene, 5, 3, 1, 1, 1);
            assertThat(scene.leader().status().workers().getFirst().bins()).isLessThan(24);
            assertThat(scene.leader().status().control().hot()).isEmpty();
        }
    }

    /// The kill comes while the first bins are on their way.
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reliefGoesOnWithoutTheLeaderOrATaker(boolean killsLeader) {
        try (LoadedScene scene = warmScene(Extra.NOTHING, true)) {
            Node victim = killsLeader
                    ? scene.cluster.leaders().getFirst()
                    : scene.cluster.workers().getLast();
            scene.scheduler.after(700 * MS, victim::kill);
            long fromMs = scene.nowMs();
            feed(scene, 20, 3, 0.5, 0.5, 0.5);
            scene.finish();

            assertThat(scene.waitMs(LoadedScene.ANSWERS, 0.99, fromMs + 15_000, fromMs + 20_000))
                    .isLessThan(50);
            assertThat(scene.leader().status().workers()).allMatch(worker -> worker.demoted() == null);
        }
    }

    /// Its thread is full for a while after each, but gains on its lanes.
    @ParameterizedTest
    @ValueSource(longs = {300, 700})
    void pausesMoveNothing(long pauseMs) {
        try (LoadedScene scene = warmScene(Extra.NOTHING, true)) {
            Machine machine = scene.cluster.workers().getFirst().machine();
            scene.scheduler.every(3_100 * MS, () -> {
                machine.pause();
                scene.scheduler.after(pauseMs * MS, machine::resume);
            });
            feed(scene, 20, 1.4, 1, 1, 1);
            assertThat(scene.leader().moves()).isEmpty();
        }
    }

    /// What was held back comes all at once, and fills the thread for a moment.
    @ParameterizedTest
    @ValueSource(ints = {300, 500})
    void norDoesAProducerThatStalls(int stallMs) {
        try (LoadedScene scene = warmScene(Extra.NOTHING, true)) {
            for (int stall = 0; stall < 4; stall++) {
                feedMs(scene, stallMs, 0, 1, 1, 1);
                feedMs(scene, 10, stallMs / 10.0, 1, 1, 1);
                feedMs(scene, 3_130, 1, 1, 1, 1);
            }
            assertThat(scene.leader().moves()).isEmpty();
        }
    }

    /// Each closing keeps every thread busy for over a second.
    @ParameterizedTest
    @EnumSource(names = {"TIMERS", "LATER_WINDOWS"})
    void closingsMoveNothing(Extra extra) {
        try (LoadedScene scene = warmScene(extra, true)) {
            scene.feed(30);
            assertThat(scene.leader().moves()).isEmpty();
            assertThat(scene.leader().status().workers())
                    .extracting(StatusView.WorkerView::demoted)
                    .containsOnlyNulls();
        }
    }
}
