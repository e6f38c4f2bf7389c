package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Partitioning;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Events keep their true times, and windows go on closing, whichever one clock is wrong.
@ParameterizedClass
@EnumSource(Partitioning.class)
class WrongClockTest {
    private static final long EIGHT_DAYS_MS = Duration.ofDays(8).toMillis();
    /// The longest gap between two events of a lane.
    private static final long GAP_MS = 800;

    @AutoClose
    private final ClockScene scene;

    WrongClockTest(Partitioning partitioning) {
        scene = new ClockScene(partitioning);
        scene.pass(5);
        scene.sendFor(3);
    }

    private void stepBroker(long aheadMs, int seconds) {
        scene.source.setClock(trueMs -> trueMs + aheadMs);
        scene.sendFor(seconds);
        scene.source.setClock(trueMs -> trueMs);
    }

    private void skewAllNodes(long aheadMs) {
        scene.cluster.nodes().forEach(node -> node.machine().setSkewMs(aheadMs));
    }

    private void assertAllCountedWithin(long errorMs) {
        scene.pass(15);
        assertThat(scene.answered()).isEqualTo(scene.sent());
        assertThat(scene.eventsInWindows()).isEqualTo(scene.sent().size());
        assertThat(scene.worstErrorMs()).isLessThanOrEqualTo(errorMs);
        assertThat(scene.problems()).isEmpty();
    }

    @Test
    void aBrokerThatIsDaysAheadIsOverruled() {
        stepBroker(EIGHT_DAYS_MS, 5);
        scene.sendFor(3);

        assertAllCountedWithin(100);
    }

    @Test
    void aBrokerThatRunsAwayInSmallStepsIsStoppedWithinSeconds() {
        long fromMs = scene.trueMs();
        scene.source.setClock(trueMs -> fromMs + 2 * (trueMs - fromMs));
        scene.sendFor(60);
        scene.source.setClock(trueMs -> trueMs);
        scene.sendFor(3);

        assertAllCountedWithin(5_000 + 2 * GAP_MS);
    }

    @Test
    void aReplayGivesTheSameTimesAfterTheWrongOnesHaveCome() {
        scene.source.setClock(trueMs -> trueMs + 20_000);
        scene.sendFor(2);
        scene.pass(1);
        scene.source.setClock(trueMs -> trueMs);
        scene.killAll();
        scene.pass(60);
        scene.startAll();
        scene.sendFor(10);

        assertAllCountedWithin(100);
    }

    @Test
    void aLongOutageKeepsEveryStamp() {
        scene.killAll();
        for (int burst = 0; burst < 5; burst++) {
            scene.pass(86_400);
            scene.sendFor(1);
        }
        scene.startAll();

        assertAllCountedWithin(0);
    }

    @Test
    void wrongStampsInAnOutageTakeTheNextSoundOne() {
        scene.killAll();
        scene.pass(3_600);
        stepBroker(EIGHT_DAYS_MS, 2);
        scene.sendFor(2);
        scene.pass(3_600);
        scene.startAll();

        assertAllCountedWithin(2_000 + GAP_MS);
    }

    @Test
    void aWorkerThatIsBehindOverrulesNoStamp() {
        scene.cluster.workers().getFirst().machine().setSkewMs(-1_800_000);
        scene.pass(60);
        scene.sendFor(2);
        assertThat(scene.problems()).containsExactly("the clock of w1 is 1800 s behind the other clocks; set it right");
        scene.cluster.workers().getFirst().machine().setSkewMs(0);

        assertAllCountedWithin(0);
    }

    @Test
    void windowsCloseWhileASourceKeepsItsProducersStamps() {
        scene.source.setProducersClock(trueMs -> trueMs + (trueMs % 200 == 0 ? EIGHT_DAYS_MS : 4_000));
        scene.sendFor(10);

        assertAllCountedWithin(100);
    }

    @Test
    void aLeaderThatIsAheadGivesNoRecordItsOwnTime() {
        Machine leader = scene.cluster.leaders().getFirst().machine();
        leader.setSkewMs(EIGHT_DAYS_MS);
        scene.source.setProducersClock(trueMs -> trueMs);
        scene.sendFor(5);
        leader.setSkewMs(0);

        assertAllCountedWithin(100);
    }

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, -3_600_000})
    void aStepOfAClockThatAllNodesShareMovesNoStamp(long stepMs) {
        skewAllNodes(stepMs);
        scene.sendFor(12);
        scene.pass(20);
        scene.sendFor(3);
        List<String> problems = scene.problems();
        skewAllNodes(0);
        scene.sendFor(8);

        assertAllCountedWithin(0);
        assertThat(problems).anyMatch(each -> each.contains("the leader")).noneMatch(each -> each.contains("broker"));
    }

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, -3_600_000})
    void nodesThatAllStartWithOneWrongClockMoveNoStamp(long aheadMs) {
        scene.killAll();
        skewAllNodes(aheadMs);
        scene.startAll();
        scene.sendFor(30);
        List<String> problems = scene.problems();
        skewAllNodes(0);
        scene.sendFor(8);

        assertAllCountedWithin(0);
        assertThat(problems).anyMatch(each -> each.contains("nothing shows which side is wrong"));
    }

    /// Until then, the nodes see the same as if they had all started with a wrong clock.
    @ParameterizedTest
    @ValueSource(longs = {60_000, -60_000})
    void aBrokerThatWentWrongUnseenIsCorrectedOnceItIsSetRight(long aheadMs) {
        scene.killAll();
        scene.pass(100);
        setOnlyBrokersClock(aheadMs);
        scene.startAll();
        scene.sendFor(30);
        setOnlyBrokersClock(0);
        scene.sendFor(8);

        assertAllCountedWithin(100);
    }

    @Test
    void aLeaderThatHasJustStartedTakesTheCourseFromTheWorkers() {
        setOnlyBrokersClock(3_600_000);
        scene.cluster.coordinators().forEach(Node::kill);
        scene.startAll();
        scene.sendFor(20);
        scene.pass(5);

        assertThat(scene.answered()).isEqualTo(scene.sent());
        assertThat(scene.worstErrorMs()).isLessThanOrEqualTo(100);
    }

    private void setOnlyBrokersClock(long aheadMs) {
        scene.world.brokers().partitions().forEach(partition -> partition.setClock(trueMs -> trueMs + aheadMs));
    }

    @Test
    void aBacklogFromABrokerThatIsAheadCountsAtItsArrival() {
        scene.cluster.workers().forEach(Node::kill);
        scene.pass(100);
        scene.sendFor(3);
        scene.source.setClock(trueMs -> trueMs + 80_000);
        scene.sendFor(90);
        scene.startAll();
        scene.sendFor(5);
        scene.source.setClock(trueMs -> trueMs);
        scene.sendFor(3);

        assertAllCountedWithin(100);
    }

    @Test
    void aBacklogTakesNoLaneAheadAfterTheClockIsSetRight() {
        scene.killAll();
        stepBroker(80_000, 90);
        scene.startAll();
        scene.pass(15);
        int backlog = scene.sentMs.size();
        scene.sendFor(3);
        scene.pass(15);

        assertThat(scene.eventsInWindows()).isEqualTo(scene.sent().size());
        assertThat(scene.worstErrorMs(backlog)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void eventsCountAtTheirArrivalWhileABrokerIsBehind(int idleSeconds) {
        scene.pass(idleSeconds);
        stepBroker(-600_000, 30);
        scene.sendFor(3);

        assertAllCountedWithin(100);
    }

    @Test
    void aBrokerThatLosesTimeInSmallStepsIsCorrectedWithinSeconds() {
        long fromMs = scene.trueMs();
        scene.source.setClock(trueMs -> fromMs + (trueMs - fromMs) / 2);
        scene.sendFor(60);
        scene.source.setClock(trueMs -> trueMs);
        scene.sendFor(3);

        assertAllCountedWithin(5_000 + 2 * GAP_MS);
    }

    @Test
    void aBacklogKeepsItsStampsFromBeforeItsBrokerFellBehind() {
        scene.killAll();
        scene.pass(10);
        scene.sendFor(90);
        scene.source.setClock(trueMs -> trueMs - 60_000);
        scene.sendFor(10);
        scene.startAll();
        scene.sendFor(20);
        scene.source.setClock(trueMs -> trueMs);
        scene.sendFor(3);

        assertAllCountedWithin(100);
    }

    @Test
    void aBacklogCountsAtItsArrivalThoughTheClockWasSetRightBeforeItWasRead() {
        scene.killAll();
        stepBroker(-600_000, 30);
        scene.startAll();
        scene.pass(30);

        assertThat(scene.answered()).isEqualTo(scene.sent());
        assertThat(scene.worstErrorMs()).as("the error of the backlog's times").isLessThan(5_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {80_000, -80_000})
    void aWrongStretchInTheMiddleOfAnOldBacklogIsCorrected(long aheadMs) {
        scene.killAll();
        scene.pass(200);
        scene.sendFor(3);
        stepBroker(aheadMs, 30);
        scene.sendFor(3);
        scene.pass(300);
        scene.startAll();

        assertAllCountedWithin(GAP_MS);
    }

    @Test
    @KnownBug(id = "clocks-5", failsWith = "the error of the backlog's times")
    void aBacklogIsCorrectedThoughASilenceHidesTheEndOfItsWrongStretch() {
        scene.killAll();
        stepBroker(-600_000, 30);
        scene.pass(100);
        scene.startAll();
        scene.pass(30);

        assertThat(scene.answered()).isEqualTo(scene.sent());
        assertThat(scene.worstErrorMs()).as("the error of the backlog's times").isLessThan(5_000);
    }
}
