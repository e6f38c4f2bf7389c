package dev.tidewater.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Partitioning;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.sim.world.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/// A job whose time has leapt all the same is brought back to the present.
@Tag("slow")
@ParameterizedClass
@EnumSource(Partitioning.class)
class SetTimeBackTest {
    private static final long EIGHT_DAYS_MS = Duration.ofDays(8).toMillis();
    /// The clocks are wrong for two seconds, and a lane may have no event for one more.
    private static final long UNKNOWABLE_MS = 3_000;

    private final Partitioning partitioning;

    SetTimeBackTest(Partitioning partitioning) {
        this.partitioning = partitioning;
    }

    @ParameterizedTest
    @CsvSource({"0, 10", "0, 1500", "1500, 10"})
    void afterAllClocksWereWrongTogether(int idleWhileWrongSeconds, int unnoticedSeconds) {
        try (ClockScene scene = running(Formats.NEWEST)) {
            Janitor.employ(scene.cluster, _ -> {});
            scene.sendFor(20);
            scene.world.scheduler().stepWallClocks(EIGHT_DAYS_MS);
            scene.pass(idleWhileWrongSeconds);
            scene.sendFor(2);
            scene.world.scheduler().stepWallClocks(-EIGHT_DAYS_MS);
            scene.sendFor(5);
            scene.pass(unnoticedSeconds);

            assertItComesBack(scene);
            assertThat(scene.leader().losses())
                    .noneMatch(loss ->
                            Objects.equals(requireNonNull(loss.outcome()).pointMs(), Outcome.JOBS_START));
        }
    }

    @Test
    void afterOneBrokerWasWrongUnderEarlierRules() {
        try (ClockScene scene = leaptUnderEarlierRules()) {
            assertItComesBack(scene);
        }
    }

    @Test
    void afterTheInputFromBeforeTheLeapHasBeenTrimmed() throws IOException {
        try (ClockScene scene = leaptUnderEarlierRules()) {
            assertItComesBackOffline(scene);
        }
    }

    @Test
    void afterAllClocksWereWrongAndThatInputHasBeenTrimmed() throws IOException {
        try (ClockScene scene = running(Formats.NEWEST)) {
            scene.world.scheduler().stepWallClocks(EIGHT_DAYS_MS);
            scene.sendFor(2);
            scene.world.scheduler().stepWallClocks(-EIGHT_DAYS_MS);
            scene.sendFor(5);
            assertItComesBackOffline(scene);
        }
    }

    @Test
    void anOfflineSavepointIsRefusedWhileARecordHasNoAnswer() throws IOException {
        try (ClockScene scene = running(Formats.NEWEST)) {
            assertThat(scene.restoreOffline(
                            () -> scene.source.produce(new Stored.Payload(null, new byte[1], Map.of()))))
                    .isFalse();
        }
    }

    /// Nothing is left that says when the events of the leap really came, so only later ones can have their true times.
    private static void assertItComesBackOffline(ClockScene scene) throws IOException {
        scene.pass(120);
        scene.source.trim(1);
        assertThat(scene.problems()).anyMatch(problem -> problem.contains("set-time-back"));
        assertThat(scene.restoreOffline(() -> {})).isTrue();
        int first = scene.sentMs.size();
        long restoredMs = scene.trueMs();
        scene.sendFor(8);
        scene.cluster.workers().getFirst().kill();
        scene.sendFor(5);
        scene.pass(15);

        assertThat(scene.problems()).isEmpty();
        assertThat(scene.answered()).isEqualTo(scene.sent());
        assertThat(scene.worstErrorMs(first)).isZero();
        assertThat(scene.eventsInAllWindows()).isEqualTo(scene.sent().size());
        assertThat(scene.windows().keySet()).anyMatch(startMs -> startMs > restoredMs && startMs < scene.trueMs());
    }

    @Test
    void withNoWayBackNothingChanges() {
        try (ClockScene scene = leaptUnderEarlierRules()) {
            scene.source.trim(1);

            assertThat(setTimeBack(scene).exceptionNow()).hasMessageContaining("Nothing has been changed");
            assertThat(scene.leader().losses()).isEmpty();
        }
    }

    @Test
    void aStampThatWasOverruledIsNoReasonToGoBack() {
        try (ClockScene scene = running(Formats.NEWEST)) {
            scene.source.setClock(trueMs -> trueMs + EIGHT_DAYS_MS);
            scene.sendFor(10);

            assertThatThrownBy(() -> setTimeBack(scene)).hasMessageContaining("no lane's time is ahead");
        }
    }

    @Test
    void aLaneThatHasNotReportedItsLeapIsSetBackToo() {
        try (ClockScene scene = running(Formats.NEWEST)) {
            scene.sendFor(20);
            leap(scene);
            scene.killAll();
            scene.pass(5);
            List<Machine> workers =
                    scene.cluster.workers().stream().map(Node::machine).toList();
            Runnable mend = scene.world
                    .network()
                    .slow((from, to) -> scene.source.equals(from) && workers.contains(to), () -> 1_500 * Scheduler.MS);
            scene.startAll();
            for (int tries = 0;
                    scene.cluster.leader() == null
                            || scene.problems().stream().noneMatch(problem -> problem.contains("set-time-back"));
                    tries++) {
                assertThat(tries).isLessThan(1_000);
                scene.world.scheduler().runFor(50 * Scheduler.MS);
            }
            mend.run();

            assertItComesBack(scene);
        }
    }

    @Test
    void anEarlierStampThatWasOverruledRulesOutNoLaterPoint() {
        try (ClockScene scene = new ClockScene(partitioning)) {
            scene.source.setClock(trueMs -> trueMs + EIGHT_DAYS_MS);
            scene.sendFor(1);
            scene.source.setClock(trueMs -> trueMs);
            Janitor.employ(scene.cluster, _ -> {});
            for (int round = 0; round < 4; round++) {
                scene.sendFor(5);
                scene.pass(320);
            }
            scene.sendFor(1);
            leap(scene);

            assertItComesBack(scene);
            assertThat(scene.leader().losses())
                    .noneMatch(loss ->
                            Objects.equals(requireNonNull(loss.outcome()).pointMs(), Outcome.JOBS_START));
        }
    }

    @Test
    void aStampThatIsFirstOverruledAfterTheCeilingHoldsNothingUp() {
        try (ClockScene scene = running(Formats.NEWEST)) {
            scene.sendFor(20);
            leap(scene);
            Runnable mend = scene.world
                    .network()
                    .cut((from, to) -> scene.cluster.workers().stream()
                            .map(Node::machine)
                            .anyMatch(worker -> (worker.equals(to) && scene.source.equals(from))
                                    || (worker.equals(from) && scene.source.equals(to))));
            scene.source.setClock(trueMs -> trueMs + 2 * EIGHT_DAYS_MS);
            scene.sendFor(1);
            assertThat(setTimeBack(scene)).isCompleted();
            scene.source.setClock(trueMs -> trueMs);
            mend.run();
            scene.sendFor(5);
            scene.pass(60);

            assertThat(scene.answered().stream().distinct()).isEqualTo(scene.sent());
        }
    }

    private static void leap(ClockScene scene) {
        scene.world.scheduler().stepWallClocks(EIGHT_DAYS_MS);
        scene.sendFor(2);
        scene.world.scheduler().stepWallClocks(-EIGHT_DAYS_MS);
        scene.sendFor(5);
        scene.pass(10);
    }

    private ClockScene running(int format) {
        ClockScene scene = new ClockScene(partitioning, format);
        scene.pass(5);
        scene.sendFor(10);
        return scene;
    }

    /// The job gets the newest rules a few seconds after its start.
    private ClockScene leaptUnderEarlierRules() {
        ClockScene scene = new ClockScene(partitioning, Formats.FOURTH);
        scene.source.setClock(trueMs -> trueMs + EIGHT_DAYS_MS);
        scene.sendFor(2);
        scene.source.setClock(trueMs -> trueMs);
        scene.sendFor(30);
        return scene;
    }

    private static void assertItComesBack(ClockScene scene) {
        assertThat(scene.problems()).anyMatch(problem -> problem.contains("set-time-back"));

        assertThat(setTimeBack(scene)).isCompleted();
        scene.sendFor(5);
        scene.source.setClock(trueMs -> trueMs + EIGHT_DAYS_MS);
        scene.sendFor(1);
        scene.source.setClock(trueMs -> trueMs);
        scene.cluster.workers().getFirst().kill();
        scene.sendFor(5);
        scene.pass(15);

        assertThat(scene.problems()).isEmpty();
        assertThat(scene.answered().stream().distinct()).isEqualTo(scene.sent());
        assertThat(scene.worstErrorMs()).isLessThanOrEqualTo(UNKNOWABLE_MS);
        assertThat(pastWindowsEvents(scene)).isEqualTo(scene.sent().size());
    }

    /// The windows of the future have been abandoned.
    private static long pastWindowsEvents(ClockScene scene) {
        return scene.windows().entrySet().stream()
                .filter(window -> window.getKey() < scene.trueMs())
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private static CompletableFuture<?> setTimeBack(ClockScene scene) {
        long presentMs = scene.trueMs();
        Map<LaneId, Long> firstAhead = new HashMap<>();
        for (LaneId lane : List.of(new LaneId(0, 0), new LaneId(0, 1))) {
            scene.world.input(lane).records().stream()
                    .filter(record -> record.timestampMs() >= presentMs + AgreedClock.TOLERANCE_MS)
                    .findFirst()
                    .ifPresent(first -> firstAhead.put(lane, first.offset()));
        }
        var answer = scene.leader().setTimeBack(presentMs, firstAhead, Set.of());
        scene.sendFor(20);
        return answer;
    }
}
