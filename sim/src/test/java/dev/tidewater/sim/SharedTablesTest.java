package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.Stored;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SharedTablesTest {
    private static final Setup USUAL = Setup.standard(2, 2).withSummaryInterval(16);

    @Test
    void noEventWaitsForAChangeOrForANewLeader() {
        try (TableScene scene = new TableScene(USUAL)) {
            for (int second = 0; second < 30; second++) {
                if (second == 10) {
                    scene.cluster.leaders().getFirst().kill();
                }
                scene.sendFor(1);
                assertThat(scene.unanswered()).isZero();
            }
            scene.assertRight();
            assertThat(scene.problems()).containsExactly("no worker reaches the coordinator at c1");
        }
    }

    @Test
    void allThreadsShareOneValueOfAViewAndHaveItBeforeItsTime() {
        try (TableScene scene = new TableScene(USUAL)) {
            scene.sendFor(2);
            scene.pass(1);

            assertThat(scene.sums).hasValue(3);
        }
    }

    @Test
    void aBacklogFindsTheTablesOfItsOwnTime() {
        try (TableScene scene = new TableScene(USUAL)) {
            scene.sendFor(10);
            scene.cluster.nodes().forEach(Node::kill);
            scene.sendFor(1_500);
            scene.cluster.nodes().forEach(Node::start);
            scene.sendFor(20);

            scene.assertRight();
        }
    }

    @Test
    void aReplayFromLongAgoReadsItsVersionsAgainAndTheLogKeepsThem() {
        try (TableScene scene =
                new TableScene(USUAL.withCheckpointInterval(3_600_000).withStandbys(0))) {
            Janitor.employ(scene.cluster, _ -> {});
            scene.sendFor(900);
            scene.cluster.workers().getFirst().kill();
            scene.sendFor(20);

            scene.assertRight();
        }
    }

    @Test
    void theLogIsTrimmedBehindTheCheckpoints() {
        try (TableScene scene = new TableScene(USUAL.withStandbys(0).withInputRetention(10_000))) {
            Janitor.employ(scene.cluster, _ -> {});
            scene.sendFor(200);
            assertThat(scene.tableLog.start()).isGreaterThan(100);

            scene.prices.trim(scene.prices.end() - 2);
            scene.cluster.nodes().forEach(Node::kill);
            scene.cluster.nodes().forEach(Node::start);
            scene.sendFor(20);
            scene.assertRight();
        }
    }

    @Test
    void eventsWaitWhileTheTopicCannotBeReadAndTheStatusSaysWhy() {
        try (TableScene scene = new TableScene(USUAL)) {
            scene.prices.holdAt(scene.prices.end());
            scene.sendFor(40);
            assertThat(scene.unanswered()).isGreaterThan(150);
            assertThat(scene.problems())
                    .anyMatch(problem -> problem.contains("prices-0 has a backlog or an open transaction"));

            scene.prices.release();
            scene.assertRight();
            assertThat(scene.problems()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void goingBackDropsTheEffectsOfLostChanges(boolean isTopicLostToo) {
        try (TableScene scene = new TableScene(USUAL)) {
            loseTwentySeconds(scene, isTopicLostToo);
            var accepted = scene.leader().acceptLosses(Recovery.GO_BACK);
            scene.sendFor(40);

            assertThat(accepted).isCompleted();
            scene.assertRight();
        }
    }

    @Test
    void aJobThatKeepsItsStateGoesOnWithTheTopicAsItIs() {
        try (TableScene scene = new TableScene(USUAL.withStandbys(0))) {
            loseTwentySeconds(scene, true);
            long keptMs = scene.world.scheduler().wallMs();
            var accepted = scene.leader().acceptLosses(new Recovery.KeepState(Map.of()));
            scene.sendFor(40);

            assertThat(accepted).isCompleted();
            scene.assertRightFrom(keptMs);
        }
    }

    @Test
    void changesKeepTheirTimesAfterTheWholeLogWasLost() {
        try (TableScene scene = new TableScene(USUAL)) {
            scene.sendFor(20);
            loseWholeLog(scene);

            scene.assertRight();
        }
    }

    @Test
    void theSameHoldsForAJobThatFirstRanUnderAnEarlierRelease() {
        try (TableScene scene = new TableScene(USUAL)) {
            scene.sendFor(20);
            stopAsOfEarlierRelease(scene);
            scene.cluster.nodes().forEach(Node::start);
            scene.sendFor(15);
            loseWholeLog(scene);

            scene.assertRight();
        }
    }

    @Test
    void itsReadersWaitForConsentIfTheLossCameBeforeTheUpgrade() {
        try (TableScene scene = new TableScene(USUAL)) {
            scene.sendFor(20);
            stopAsOfEarlierRelease(scene);
            List<Long> before = scene.totals();
            loseWholeLog(scene);

            assertThat(scene.totals()).isEqualTo(before);
            assertThat(scene.problems()).anyMatch(problem -> problem.contains("accept-gap prices"));

            long acceptedMs = scene.world.scheduler().wallMs();
            assertThat(scene.leader().gaps().accept("prices")).isNotEmpty();
            scene.sendFor(20);
            scene.assertRightFrom(acceptedMs + 10_000);
        }
    }

    /// Release 0.5.0 stored no first load.
    private static void stopAsOfEarlierRelease(TableScene scene) {
        scene.cluster.nodes().forEach(Node::kill);
        scene.world
                .logbook()
                .putBack(scene.world.logbook().entries().stream()
                        .filter(entry -> !(entry instanceof Logbook.Loaded))
                        .toList());
    }

    private static void loseWholeLog(TableScene scene) {
        scene.cluster.nodes().forEach(Node::kill);
        scene.world.brokers().goBack(scene.tableLog, 0);
        scene.cluster.nodes().forEach(Node::start);
        scene.sendFor(15);
        var accepted = scene.leader().acceptLosses(Recovery.GO_BACK);
        scene.sendFor(30);
        assertThat(accepted).isCompleted();
    }

    private static void loseTwentySeconds(TableScene scene, boolean isTopicLostToo) {
        scene.sendFor(20);
        long logEnd = scene.tableLog.end();
        long topicEnd = scene.prices.end();
        scene.sendFor(20);
        scene.world.brokers().goBack(scene.tableLog, logEnd);
        if (isTopicLostToo) {
            scene.world.brokers().goBack(scene.prices, topicEnd);
        }
        scene.sendFor(10);
        assertThat(scene.problems()).anyMatch(problem -> problem.contains("job.tables-0 has lost records"));
    }

    @Test
    void aHoleInTheLogIsALossAndTheJobGetsOverIt() {
        try (TableScene scene = new TableScene(USUAL.withCheckpointInterval(3_600_000))) {
            scene.sendFor(60);
            scene.tableLog.loseBetween(30, 35);
            scene.cluster.workers().forEach(Node::kill);
            scene.cluster.workers().forEach(Node::start);
            scene.sendFor(20);
            assertThat(scene.problems()).anyMatch(problem -> problem.contains("job.tables-0 has lost records"));

            long laterMs = scene.world.scheduler().wallMs();
            var accepted = scene.leader().acceptLosses(Recovery.GO_BACK);
            scene.sendFor(40);
            assertThat(accepted).isCompleted();
            scene.assertRightFrom(laterMs);
        }
    }

    @Test
    void aTableWhoseTopicGoesBackIsLoadedAnew() {
        try (TableScene scene = new TableScene(USUAL)) {
            TableScene.produce(scene.prices, "doomed", 77_000);
            scene.sendFor(10);
            scene.world.brokers().goBack(scene.prices, 1);
            long mendedMs = scene.world.scheduler().wallMs() + 10_000;
            scene.sendFor(20);

            scene.assertRightFrom(mendedMs);
            assertThat(scene.problems()).singleElement().asString().contains("loaded anew");
        }
    }

    @Test
    void theStatusNamesRefusedRecordsAndUnreadableRows() {
        try (TableScene scene = new TableScene(USUAL)) {
            scene.prices.produce(new Stored.Payload(null, new byte[8], Map.of()));
            scene.prices.produce(new Stored.Payload("bad".getBytes(UTF_8), new byte[3], Map.of()));
            scene.sendFor(10);
            assertThat(scene.problems())
                    .anyMatch(problem -> problem.contains("offset 1 of prices-0 was refused, since its key is null"))
                    .anyMatch(problem -> problem.contains("One is 'bad'"));

            scene.prices.produce(new Stored.Payload("bad".getBytes(UTF_8), null, Map.of()));
            scene.sendFor(15);
            assertThat(scene.problems()).noneMatch(problem -> problem.contains("'bad'"));
        }
    }

    @Test
    void tablesChangeAgainOnceTimeHasBeenSetBack() {
        long leapMs = Duration.ofDays(8).toMillis();
        try (TableScene scene = new TableScene(USUAL)) {
            scene.sendFor(20);
            LaneId lane = new LaneId(0, 0);
            long firstAhead = scene.world.input(lane).end();
            scene.world.scheduler().stepWallClocks(leapMs);
            scene.sendFor(3);
            scene.world.scheduler().stepWallClocks(-leapMs);
            scene.sendFor(10);
            assertThat(scene.problems()).anyMatch(problem -> problem.contains("shared tables cannot change"));

            var accepted =
                    scene.leader().setTimeBack(scene.world.scheduler().wallMs(), Map.of(lane, firstAhead), Set.of());
            scene.sendFor(30);
            long mendedMs = scene.world.scheduler().wallMs();
            scene.sendFor(10);
            assertThat(accepted).isCompleted();
            scene.assertRightFrom(mendedMs);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5})
    void outputEqualsTheReferenceThroughFaults(long seed) {
        assertThat(new Simulation(Scenario.drawForTables(seed), null).run().outputs())
                .isPositive();
    }

    /// The savepoint's time lies behind the keyed table's, and an outdated leader gives a low end for its lanes.
    @Test
    void aSavepointCoversNoCopyThatLiesBeyondItsCut() {
        assertThatCode(() -> new Simulation(Scenario.drawForTables(2380), null)
                        .withSavepoints()
                        .run())
                .doesNotThrowAnyException();
    }

    /// The keyed table's bridge is moved again and again before its time has left the rows that are loaded first.
    @Test
    void aMoveJustAfterATablesLoadIsNoOutage() {
        assertThat(new Simulation(Scenario.drawForTables(2068), null).run().handoffs())
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {4_000, -4_000})
    void changesKeepTheirTimesWhileTheLeadersBrokerIsSlightlyOff(long aheadMs) {
        try (TableScene scene = new TableScene(USUAL)) {
            scene.world.brokers().partitions().stream()
                    .filter(partition -> partition.name().topic().startsWith("job."))
                    .forEach(partition -> partition.setClock(trueMs -> trueMs + aheadMs));
            scene.sendFor(15);

            scene.assertRight();
        }
    }

    @Test
    void aLeaderThatStartsWithASlowClockDatesNoChangeByIt() {
        try (TableScene scene = new TableScene(USUAL)) {
            scene.cluster.nodes().forEach(Node::kill);
            scene.sendFor(15);
            scene.cluster.coordinators().forEach(node -> node.machine().setSkewMs(-7_200_000));
            scene.cluster.coordinators().forEach(Node::start);
            scene.sendFor(15);
            scene.cluster.workers().forEach(Node::start);

            scene.assertRight();
        }
    }

    @Test
    void inputFromAfterALeapSeesItsChangesOnceTimeHasBeenSetBack() {
        long leapMs = Duration.ofDays(1).toMillis();
        try (TableScene scene = new TableScene(USUAL)) {
            scene.pass(20);
            LaneId lane = new LaneId(0, 0);
            long firstAhead = scene.world.input(lane).end();
            scene.world.scheduler().stepWallClocks(leapMs);
            TableScene.produce(scene.prices, "first", 7);
            scene.pass(8);
            TableScene.produce(scene.world.input(lane), "during", 0);
            scene.pass(2);
            scene.world.scheduler().stepWallClocks(-leapMs);
            TableScene.produce(scene.world.input(lane), "mended", 0);
            scene.pass(10);

            var accepted =
                    scene.leader().setTimeBack(scene.world.scheduler().wallMs(), Map.of(lane, firstAhead), Set.of());
            scene.pass(30);

            assertThat(accepted).isCompleted();
            assertThat(scene.totals()).containsExactly(1_000_000L, 7L, 7L, 7L, 7L);
        }
    }
}
