package dev.tidewater.core.coordinator.moves;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.coordinator.Rig;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.LedgerRecord.Assign;
import dev.tidewater.core.ledger.LedgerRecord.Evicted;
import dev.tidewater.core.ledger.LedgerRecord.Follow;
import dev.tidewater.core.ledger.LedgerRecord.Released;
import dev.tidewater.core.ledger.LedgerRecord.Unfollow;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Step;
import dev.tidewater.core.wire.SourceTime;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class MoveTest {
    @Test
    void drainEmptiesAWorkerAndRebalanceFillsItAgain() {
        Rig rig = Rig.running(4, 0);
        PlanView plan = rig.await(rig.leader().drain("w0"));
        assertThat(plan.bins()).isEqualTo(62);
        rig.run(3_000);
        assertThat(rig.worker("w0").bins()).isZero();
        assertThat(rig.writer("w0").directions.lanes()).isEmpty();
        assertThat(rig.leader().plan(plan.id()).state()).isEqualTo(Plan.State.FINISHED);
        assertThat(rig.leader().moves()).allMatch(move -> move.state() == Step.State.COMPLETED && !move.fellBack());
        assertThat(rig.await(rig.leader().rebalance(Start.NOW)).steps()).isEmpty();

        rig.await(rig.leader().undrain("w0"));
        rig.await(rig.leader().rebalance(Start.NOW));
        assertThat(rig.await(rig.leader().rebalance(Start.DRY_RUN)).steps()).isEmpty();
        rig.run(3_000);
        assertThat(rig.bins()).allSatisfy(bins -> assertThat(bins).isBetween(56, 68));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5_000})
    void stepsThatAreReadyTogetherAreCommittedInTurnButNotBehindOneThatIsStuck(long ownersLagMs) {
        Rig rig = new Rig(Fixtures.layout(1, 8_192, 0), CoordinatorSettings.DEFAULT.withStandbys(0));
        rig.startCoordinator("c0");
        rig.startWriter("w0").releases = false;
        rig.writer("w0").lagMs = ownersLagMs;
        rig.writer("w0").diskBytes = ownersLagMs > 0 ? 1L << 40 : 0; // Only a writer with a disk reports its load.
        rig.run(5_000);
        rig.startWriter("w1").copies = false;
        rig.run(2_000);
        rig.await(rig.leader().move(0, BinSet.range(0, 4 * Step.USUAL_BINS), "w1", Tenure.AT_ONCE, Start.NOW));
        rig.run(2_000);
        int placed = assignedBins(rig);

        rig.writer("w1").copies = true;
        rig.run(600);
        assertThat(assignedBins(rig)).isEqualTo(placed + 256);
        rig.run(1_200);
        assertThat(assignedBins(rig)).isEqualTo(placed + 512);

        rig.writer("w0").releases = true;
        rig.run(1_000);
        assertThat(rig.worker("w1").bins()).isEqualTo(4 * Step.USUAL_BINS);
    }

    private static int assignedBins(Rig rig) {
        return rig.records(LedgerRecord.Assign.class).stream()
                .mapToInt(assign -> assign.bins().size())
                .sum();
    }

    @Test
    void badCommandsAreRefused() {
        Rig rig = Rig.running(2, 0);
        Coordinator leader = rig.leader();
        rig.await(leader.drain("w0"));

        assertThatThrownBy(() -> leader.drain("w1")).hasMessageContaining("no other worker");
        assertThatThrownBy(() -> leader.drain("w9")).hasMessageContaining("no worker named 'w9'");
        assertThatThrownBy(() -> leader.move(0, BinSet.of(240), "w1", 0, Start.NOW))
                .hasMessageContaining("0-239");
        assertThatThrownBy(() -> leader.move(0, BinSet.of(1), "w1", 5, Start.NOW))
                .hasMessageContaining("later one");
        assertThatThrownBy(() -> leader.pause(77)).hasMessageContaining("no plan 77");
    }

    @Test
    void newLeaderCarriesOnWithAPlanWithoutCopyingAgain() {
        Rig rig = Rig.running(3, 0);
        rig.writers.values().forEach(writer -> writer.copies = false);
        rig.await(rig.leader().drain("w0"));
        rig.run(1_000);
        assertThat(rig.leader().moves().getFirst().detail()).endsWith("to catch up");

        rig.coordinators.remove(rig.leader());
        rig.run(3_000);
        rig.writers.values().forEach(writer -> writer.copies = true);
        rig.run(3_000);
        assertThat(rig.worker("w0").bins()).isZero();
        assertThat(rig.leader().plans()).hasSize(1);
        assertThat(rig.records(Unfollow.class))
                .extracting(Unfollow::writer)
                .containsOnly(rig.writer("w0").writer.id());
    }

    @Test
    void aStepWhoseSourceDiesWhileItIsCopyingFallsBack() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w1").copies = false;
        rig.await(rig.leader().move(0, BinSet.of(0, 1), "w1", Tenure.AT_ONCE, Start.NOW));
        rig.run(1_000);
        rig.writer("w0").running = false;
        rig.run(6_000);

        assertThat(rig.leader().moves()).singleElement().satisfies(move -> {
            assertThat(move.state()).isEqualTo(Step.State.COMPLETED);
            assertThat(move.fellBack()).isTrue();
            assertThat(move.detail()).isEqualTo("completed by a takeover");
        });
    }

    @Test
    void newLeaderReportsAHandoffThatEndedWhileNobodyLedThoughTheBinsWereTakenOverSince() {
        Rig rig = Rig.running(2, 0);
        MoveView committed = commitAndLoseTheLeader(rig);
        rig.writer("w0").releases = true;
        rig.run(200);
        rig.writer("w1").running = false;
        rig.run(10_000);

        Released release = rig.records(Released.class).getFirst();
        assertThat(rig.worker("w1").bins()).isZero();
        assertThat(rig.leader().moves())
                .extracting(MoveView::state, MoveView::startedMs, MoveView::cutMs, MoveView::fellBack)
                .containsExactly(tuple(Step.State.COMPLETED, committed.startedMs(), release.agreedMs(), false));
    }

    @Test
    void newLeaderReportsThatACommittedStepLostItsDestination() {
        Rig rig = Rig.running(2, 0);
        MoveView committed = commitAndLoseTheLeader(rig);
        rig.writer("w1").running = false;
        rig.run(10_000);

        assertThat(rig.leader().moves())
                .extracting(MoveView::state, MoveView::startedMs, MoveView::detail)
                .containsExactly(tuple(Step.State.ROLLED_BACK, committed.startedMs(), "w1 was evicted"));
    }

    /// An old release's `Assign` does not name its step.
    @Test
    void newLeaderReportsTheHandoffOfAStepThatAnOldReleaseCommitted() {
        Rig rig = Rig.running(2, 0);
        commitAndLoseTheLeader(rig);
        rig.coordinators.clear();
        rig.topics.of(rig.layout.ledger(new LaneId(0, 0))).replaceAll(MoveTest::withoutCause);
        rig.startCoordinator("c2");
        rig.writer("w0").releases = true;
        rig.run(10_000);

        assertThat(rig.records(Released.class)).isNotEmpty();
        assertThat(rig.records(Evicted.class)).isEmpty();
        assertThat(rig.leader().moves()).extracting(MoveView::state).containsExactly(Step.State.COMPLETED);
        assertThat(rig.leader().moves().getFirst().detail())
                .as("the result of the old leader's step")
                .isNotEqualTo("completed by a takeover");
        long agreedMs = rig.records(Released.class).getFirst().agreedMs();
        assertThat(rig.leader().moves())
                .extracting(MoveView::plannedMs, MoveView::cutMs, MoveView::fellBack, MoveView::certain)
                .containsExactly(tuple(agreedMs, agreedMs, false, true));
    }

    @Test
    void aResultThatAnOldReleaseRecordedIsNotShownAsCertain() {
        Rig rig = Rig.running(2, 0);
        rig.await(rig.leader().move(0, BinSet.of(0, 1), "w1", Tenure.AT_ONCE, Start.NOW));
        rig.run(3_000);
        assertThat(rig.leader().moves()).extracting(MoveView::certain).containsExactly(true);

        rig.coordinators.clear();
        rig.topics.of(rig.layout.clusterLedger()).replaceAll(MoveTest::withoutCertainty);
        rig.startCoordinator("c2");
        rig.run(10_000);

        assertThat(rig.leader().moves())
                .extracting(MoveView::state, MoveView::certain)
                .containsExactly(tuple(Step.State.COMPLETED, false));
    }

    private static MemoryLog.Stored withoutCertainty(MemoryLog.Stored record) {
        String json = new String(requireNonNull(record.value()).toArray(), UTF_8);
        Slice value = Slice.of(json.replace(",\"certain\":true", "").getBytes(UTF_8));
        return new MemoryLog.Stored(record.offset(), record.timestampMs(), record.key(), value, record.named());
    }

    private static MemoryLog.Stored withoutCause(MemoryLog.Stored record) {
        if (LedgerCodec.decode(record, LedgerRecord.class) instanceof Assign assign) {
            Slice value = Slice.of(Json.write(new Assign(assign.term(), assign.bins(), assign.tenure(), null)));
            return new MemoryLog.Stored(record.offset(), record.timestampMs(), record.key(), value, record.named());
        }
        return record;
    }

    private static MoveView commitAndLoseTheLeader(Rig rig) {
        rig.writer("w0").releases = false;
        rig.await(rig.leader().move(0, BinSet.of(0, 1), "w1", Tenure.AT_ONCE, Start.NOW));
        rig.run(1_000);
        MoveView step = rig.leader().moves().getFirst();
        assertThat(step.detail()).isEqualTo("waits for w0 to release the bins");
        rig.coordinators.remove(rig.leader());
        return step;
    }

    @Test
    void aStepFallsBackIfAnotherHasBroughtSomeOfItsBinsEarlier() {
        Rig rig = Rig.running(2, 0);
        PlanView later = rig.await(rig.leader().move(0, BinSet.of(0, 1), "w1", rig.clock.wallMs() + 5_000, Start.NOW));
        rig.await(rig.leader().move(0, BinSet.of(0), "w1", Tenure.AT_ONCE, Start.NOW));
        rig.run(8_000);

        assertThat(rig.leader().moves())
                .hasSize(2)
                .allMatch(move -> move.state() == Step.State.COMPLETED)
                .allMatch(move -> move.fellBack() == (move.plan() == later.id()));
    }

    @Test
    void aTimedMoveIsMadeThoughAnEarlierOneHadBroughtItsBinsToTheSameWorker() {
        Rig rig = Rig.running(3, 0);
        long timeMs = rig.clock.wallMs();
        for (String worker : List.of("w1", "w2", "w1")) {
            timeMs += 4_000;
            rig.await(rig.leader().move(0, BinSet.of(0), worker, timeMs, Start.NOW));
        }
        rig.run(15_000);

        assertThat(rig.records(Assign.class))
                .filteredOn(assign -> assign.cause() != null)
                .extracting(assign -> assign.tenure().writer().worker())
                .containsExactly("w1", "w2", "w1");
    }

    @Test
    void binsThatHaveArrivedEarlyAreNotTakenAwayJustBeforeTheirTime() {
        Rig rig = Rig.running(3, 0);
        long timeMs = rig.clock.wallMs() + 8_000;
        rig.await(rig.leader().move(0, BinSet.of(0), "w1", timeMs, Start.NOW));
        rig.await(rig.leader().move(0, BinSet.of(0), "w1", Tenure.AT_ONCE, Start.NOW));
        rig.run(2_000);
        rig.startWriter("w3").copies = false;
        rig.run(2_000);
        rig.await(rig.leader().move(0, BinSet.of(0), "w3", Tenure.AT_ONCE, Start.NOW));
        rig.run(timeMs - 400 - rig.clock.wallMs());

        rig.writer("w3").copies = true;
        rig.run(3_000);

        assertThat(rig.records(Assign.class))
                .filteredOn(assign -> assign.cause() != null)
                .extracting(assign -> assign.tenure().writer().worker())
                .containsExactly("w1", "w3");
    }

    @Test
    void aTimedMoveGoesByTheBrokersClock() {
        Rig rig = Rig.running(2, 0);
        rig.coordinators.values().forEach(log -> log.clockOffsetMs = -90_000);
        rig.await(rig.leader().move(0, BinSet.of(0), "w1", rig.clock.wallMs() + 5_000, Start.NOW));

        rig.run(93_000);
        assertThat(rig.records(Released.class)).isEmpty();
        rig.run(3_000);
        assertThat(rig.records(Released.class)).hasSize(1);
    }

    @Test
    void cancelRollsBackAndDropsTheFollowers() {
        Rig rig = Rig.running(3, 0);
        rig.writers.values().forEach(writer -> writer.copies = false);
        PlanView plan = rig.await(rig.leader().drain("w0"));
        rig.run(1_000);
        rig.await(rig.leader().cancel(plan.id()));
        rig.run(2_000);

        assertThat(rig.leader().moves()).isNotEmpty().allMatch(move -> move.state() == Step.State.ROLLED_BACK);
        assertThat(rig.leader().status().workers())
                .allMatch(worker -> worker.followedBins() == 0 && !worker.draining());
        assertThat(rig.leader().status().movesPending()).isZero();
    }

    @Test
    void savedPlanWaitsToBeAppliedAndForItsStartAndWhilePaused() {
        Rig rig = Rig.running(2, 0);
        rig.startWriter("w2");
        rig.run(500);
        long id = rig.await(rig.leader().rebalance(Start.SAVE)).id();
        rig.run(2_000);
        assertThat(rig.leader().plan(id).steps()).allMatch(move -> move.detail().endsWith("to be applied"));
        assertThat(rig.records(Follow.class)).isEmpty();

        rig.await(rig.leader().apply(id, rig.clock.wallMs() + 3_000));
        rig.run(2_000);
        assertThat(rig.leader().plan(id).steps()).allMatch(move -> move.detail().contains("start time"));
        rig.await(rig.leader().pause(id));
        rig.run(3_000);
        assertThat(rig.records(Assign.class)).allMatch(assign -> assign.cause() == null);

        rig.await(rig.leader().resume(id));
        rig.run(3_000);
        assertThat(rig.worker("w2").bins()).isGreaterThan(74);
    }

    @Test
    void namedBinsAreAssignedShortlyBeforeTheirTimeAndCutAtIt() {
        Rig rig = Rig.running(2, 0);
        long timeMs = rig.clock.wallMs() + 5_000;
        rig.await(rig.leader().move(0, BinSet.parse("59-61"), "w1", timeMs, Start.NOW));
        rig.run(4_000);
        assertThat(rig.leader().moves()).allMatch(move -> move.detail().contains("planned time"));

        rig.run(1_500);
        assertThat(rig.leader().moves())
                .extracting(move -> move.bins().toString())
                .containsExactly("59", "60-61");
        assertThat(rig.leader().moves()).extracting(MoveView::cutMs).containsOnly(timeMs);
        assertThat(rig.leader().status().handoffsFellBack()).isZero();
    }

    @Test
    void twoMovesOfOneBinGoInTheOrderOfTheirTimes() {
        Rig rig = Rig.running(3, 0);
        long timeMs = rig.clock.wallMs() + 5_000;
        rig.writer("w1").copies = false;
        rig.await(rig.leader().move(0, BinSet.of(0), "w1", timeMs, Start.NOW));
        rig.await(rig.leader().move(0, BinSet.of(0), "w2", timeMs + 50, Start.NOW));
        rig.run(timeMs - 300 - rig.clock.wallMs());
        rig.writer("w1").copies = true;
        rig.run(3_000);

        assertThat(rig.records(Assign.class))
                .extracting(assign -> assign.tenure().plannedMs())
                .containsSubsequence(timeMs, timeMs + 50);
    }

    @Test
    void aBridgedJobsBinsAreAssignedBeforeItsSourcesTimestampsCanReachTheirTime() {
        Rig rig = new Rig(Fixtures.bridged(), CoordinatorSettings.DEFAULT.withExpectedWorkers(2));
        rig.startCoordinator("c0");
        rig.startWriter("w0");
        rig.startWriter("w1");
        rig.run(2_000);
        long timeMs = rig.clock.wallMs() + 5_000;
        rig.await(rig.leader().move(0, BinSet.of(0), "w1", timeMs, Start.NOW));
        rig.run(timeMs - SourceTime.SKEW_MS - 400 - rig.clock.wallMs());

        assertThat(rig.records(Assign.class)).anyMatch(assign -> assign.tenure().plannedMs() == timeMs);
    }

    @Test
    void stuckWorkersHoldOnlyTheirOwnSteps() {
        Rig rig = Rig.running(5, 0);
        rig.writer("w0").releases = false;
        rig.writer("w4").copies = false;
        rig.await(rig.leader().drain("w0"));
        rig.await(rig.leader().drain("w1"));
        rig.run(5_000);

        assertThat(rig.leader().moves())
                .anyMatch(move -> move.state() == Step.State.COMPLETED)
                .allMatch(move -> (move.state() == Step.State.PENDING)
                        == (move.to().equals("w4")
                                || (move.from().equals("w0") && !move.to().equals("w1"))));
    }

    @Test
    void stepThatLostSomeBinsToAnotherPlanShowsThoseAsRolledBack() {
        Rig rig = Rig.running(3, 0);
        rig.startWriter("w3");
        rig.run(1_000);
        long saved = rig.await(rig.leader().rebalance(Start.SAVE)).id();
        MoveView planned = rig.leader().plan(saved).steps().stream()
                .filter(step -> step.stage() == 0 && step.bins().size() > 1)
                .findFirst()
                .orElseThrow();
        BinSet taken = BinSet.of(planned.bins().stream().limit(1));
        rig.await(rig.leader().move(0, taken, planned.from().equals("w0") ? "w1" : "w0", 0, Start.NOW));
        rig.run(3_000);
        rig.await(rig.leader().apply(saved, 0));
        rig.run(6_000);

        assertThat(rig.leader().plan(saved).steps())
                .filteredOn(step -> step.step() == planned.step())
                .extracting(MoveView::state, MoveView::bins)
                .containsExactly(
                        tuple(Step.State.COMPLETED, planned.bins().minus(taken)), tuple(Step.State.ROLLED_BACK, taken));
        assertThat(rig.leader().plan(saved).stepsRolledBack()).isOne();
    }

    @Test
    void drainOutlivesItsDestination() {
        Rig rig = Rig.running(3, 0);
        rig.writer("w1").copies = false;
        rig.await(rig.leader().drain("w0"));
        rig.run(1_000);
        rig.writer("w1").running = false;
        rig.run(6_000);

        assertThat(rig.bins()).containsExactly(0, 0, 248);
        assertThat(rig.leader().moves()).anyMatch(move -> move.state() == Step.State.ROLLED_BACK);
    }

    @Test
    void leavingWorkerIsEmptiedUnasked() {
        Rig rig = Rig.running(3, 0);
        rig.writer("w2").leaving = true;
        rig.run(2_000);

        assertThat(rig.worker("w2").bins()).isZero();
        assertThat(rig.records(Evicted.class)).isEmpty();
    }

    @Test
    void binsAreTakenFromAWorkerOnWhichTheyAreStuck() {
        Rig rig = Rig.running(3, 0);
        rig.writer("w0").broken = true;
        rig.run(20_000);

        assertThat(rig.worker("w0").bins()).isZero();
        assertThat(rig.leader().status().running()).isTrue();
    }

    @Test
    void binsThatFailEverywhereStayPut() {
        Rig rig = Rig.running(3, 0);
        List<Assign> placed = rig.records(Assign.class);
        rig.writers.values().forEach(writer -> writer.broken = true);
        rig.run(300_000);

        assertThat(rig.records(Assign.class)).isEqualTo(placed);
        assertThat(rig.leader().plans()).hasSizeBetween(1, 9);
    }

    @Test
    void autopilotUsesANewWorkerAndThenRests() {
        Rig rig = Rig.running(3, 0);
        rig.await(rig.leader().autopilot(true));
        rig.startWriter("w3");
        rig.run(15_000);
        assertThat(rig.worker("w3").bins()).isGreaterThan(55);

        rig.run(200_000);
        assertThat(rig.leader().plans()).hasSize(1);
    }

    @Test
    void leaderCarriesOnWhileAPlanIsWorkedOutAndTheNextCountsOnIt() {
        Rig rig = Rig.running(3, 0);
        rig.startWriter("w3");
        rig.run(500);
        Coordinator leader = rig.leader();
        rig.plannerHangs = true;
        CompletableFuture<PlanView> first = leader.rebalance(Start.NOW);
        CompletableFuture<PlanView> second = leader.rebalance(Start.NOW);
        rig.run(10_000);
        assertThat(first).isNotDone();
        assertThat(rig.leader()).isSameAs(leader);

        rig.plannerHangs = false;
        rig.run(200);
        assertThat(first.resultNow().steps()).isNotEmpty();
        assertThat(second.resultNow().steps()).isEmpty();
    }

    @Test
    void drainIsRefusedIfTheOtherDisksAreTooSmall() {
        Rig rig = Rig.running(3, 0);
        rig.writers.values().forEach(writer -> writer.diskBytes = 150 << 20);
        rig.run(1_000);
        CompletableFuture<PlanView> drain = rig.leader().drain("w0");
        rig.run(1_000);
        assertThat(drain.exceptionNow()).hasMessageContaining("would fit on no disk");
        assertThat(rig.worker("w0").draining()).isFalse();

        rig.writer("w1").diskBytes = 1 << 30;
        rig.run(1_000);
        rig.await(rig.leader().drain("w0"));
        rig.run(3_000);
        assertThat(rig.worker("w0").bins()).isZero();
        assertThat(rig.worker("w2").bins()).isLessThanOrEqualTo(105);
    }

    @Test
    void workerThatComesBackGetsItsShareAgainButLaterEachTimeAndANewOneDoesNot() {
        Rig rig = Rig.running(4, 0);
        for (long waitMs : new long[] {15_000, 60_000}) {
            rig.writer("w0").running = false;
            rig.run(5_000);
            rig.startWriter("w0");
            rig.run(waitMs - 1_000);
            assertThat(rig.worker("w0").bins()).isZero();
            rig.run(6_000);
            assertThat(rig.worker("w0").bins()).isBetween(56, 68);
        }
        rig.startWriter("w4");
        rig.run(60_000);
        assertThat(rig.worker("w4").bins()).isZero();
    }

    @Test
    void freshCoordinatorStartsFromSummaries() {
        Rig rig = Rig.running(3, 0);
        rig.await(rig.leader().drain("w0"));
        rig.run(3_000);
        List<MoveView> moves = rig.leader().moves();
        for (int i = 0; i < 3_000; i++) {
            rig.await(rig.leader().autopilot(false));
        }
        rig.coordinators.clear();
        List<MemoryLog.Stored> records = rig.topics.of(rig.layout.clusterLedger());
        Collections.fill(records.subList(0, 1_000), null); // Reading any of these would throw.
        rig.startCoordinator("c2");
        rig.run(3_000);

        assertThat(rig.leader().moves()).isEqualTo(moves);
        assertThat(rig.worker("w0").draining()).isTrue();
    }
}
