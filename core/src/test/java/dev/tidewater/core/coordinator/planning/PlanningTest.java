package dev.tidewater.core.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.coordinator.Rig;
import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.coordinator.view.ScheduleView;
import dev.tidewater.core.ledger.LedgerRecord.Follow;
import dev.tidewater.core.ledger.LedgerRecord.Unfollow;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.plan.Daily;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Step;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class PlanningTest {
    private static final long DAY_MS = 86_400_000;

    @Test
    void aPreviewRunsAsItWasShownAndOnlyOnce() {
        Rig rig = Rig.running(4, 0);
        PlanView shown = rig.await(rig.leader().previewDrain("w0"));
        assertThat(shown.id()).isZero();
        assertThat(rig.worker("w0").draining()).isFalse();

        PlanView started = rig.await(rig.leader().applyPreview(shown.preview(), 0));
        assertThat(started.steps())
                .usingRecursiveFieldByFieldElementComparatorOnFields("stage", "bins", "from", "to")
                .isEqualTo(shown.steps());
        assertThat(rig.worker("w0").draining()).isTrue();
        assertThatThrownBy(() -> rig.leader().applyPreview(shown.preview(), 0)).hasMessageContaining("preview again");
    }

    @Test
    void aPreviewKeepsItsStartTime() {
        Rig rig = withAnEmptyWorker();
        long atMs = rig.clock.wallMs() + 30_000;
        PlanView shown = rig.await(rig.leader().rebalance(Start.dryRunAt(atMs)));
        rig.await(rig.leader().applyPreview(shown.preview(), 0));
        rig.run(25_000);
        assertThat(rig.worker("w2").bins()).isZero();

        rig.run(10_000);
        assertThat(rig.worker("w2").bins()).isPositive();
    }

    @Test
    void aMoveBackToThePresentOwnerIsRefusedWhileTheMoveAwayIsPending() {
        Rig rig = Rig.running(2, 0);
        long awayMs = rig.clock.wallMs() + 20_000;
        rig.await(rig.leader().move(0, BinSet.of(0), "w1", awayMs, Start.NOW));
        CompletableFuture<PlanView> back = rig.leader().move(0, BinSet.of(0), "w0", awayMs + 10_000, Start.NOW);
        rig.run(100);

        assertThat(back.exceptionNow()).hasMessageContaining("plan 1 is to move bins 0 off w0 first");
        assertThat(rig.await(rig.leader().move(0, BinSet.of(0), "w0", awayMs - 10_000, Start.NOW))
                        .steps())
                .as("at a time before they leave")
                .isEmpty();
    }

    @Test
    void aPausedMoveDoesNotGoAheadAtItsTime() {
        Rig rig = Rig.running(2, 0);
        long id = rig.await(rig.leader().move(0, BinSet.of(0), "w1", rig.clock.wallMs() + 10_000, Start.NOW))
                .id();
        rig.run(2_000);
        rig.await(rig.leader().pause(id));
        rig.run(20_000);
        assertThat(rig.leader().moves()).extracting(MoveView::state).containsExactly(Step.State.PENDING);

        rig.await(rig.leader().resume(id));
        rig.run(2_000);
        assertThat(rig.leader().moves()).extracting(MoveView::state).containsExactly(Step.State.COMPLETED);
    }

    @Test
    void aPausedDrainThatHoldsUpAStopIsAProblem() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w1").copies = false;
        PlanView shown = rig.await(rig.leader().previewDrain("w0"));
        long id = rig.await(rig.leader().applyPreview(shown.preview(), 0)).id();
        rig.await(rig.leader().pause(id));
        rig.writer("w1").copies = true;
        rig.run(5_000);
        assertThat(rig.leader().status().problems()).isEmpty();

        rig.writer("w0").leaving = true;
        rig.run(5_000);
        assertThat(rig.worker("w0").bins()).isPositive();
        assertThat(rig.leader().status().problems())
                .containsExactly("w0 is stopping, but keeps bins while plan 1 is paused; give `plan resume 1`");

        rig.await(rig.leader().resume(id));
        rig.run(5_000);
        assertThat(rig.worker("w0").bins()).isZero();
        assertThat(rig.leader().status().problems()).isEmpty();
    }

    @Test
    void movesThatWaitForTheirTimeCountAgainstTheLimit() {
        Rig rig = Rig.running(2, 0);
        long timeMs = rig.clock.wallMs() + DAY_MS;
        for (int plan = 0; plan < 32; plan++) {
            rig.await(rig.leader().move(0, BinSet.of(0), "w1", timeMs + plan, Start.NOW));
        }
        CompletableFuture<PlanView> oneMore = rig.leader().move(0, BinSet.of(0), "w1", timeMs + 32, Start.NOW);
        rig.run(100);

        assertThat(oneMore.exceptionNow()).hasMessageContaining("32 plans are waiting");
    }

    @Test
    void theLastBinOfTheLargestStageCanBeNamed() {
        Stage stage = Fixtures.layout(6, BinSet.MAX_BINS, 1).stage(0);
        BinSet last = BinSet.of(stage.binNumber(5, stage.binsPerLane() - 1));

        assertThat(BinSet.parse(last.toString()).toArray()).containsExactly(131_075);
    }

    @Test
    void aLeaderThatKafkaDoesNotAnswerVouchesForNothing() {
        Rig rig = Rig.running(2, 0);
        Coordinator old = rig.leader();
        rig.coordinators.get(old).cutOff();
        rig.run(2_200);

        assertThat(old.isInDoubt()).isTrue();
        assertThat(old.status().running()).isFalse();
        assertThat(old.status().problems().getFirst()).contains("for Kafka, so it may have been replaced");
    }

    @Test
    void aStalePreviewIsRefusedAndMovesNothing() {
        Rig rig = Rig.running(3, 0);
        String first = rig.await(rig.leader().previewDrain("w0")).preview();
        rig.startWriter("w3");
        rig.run(500);
        assertThatThrownBy(() -> rig.leader().applyPreview(first, 0)).hasMessageContaining("a worker has come");

        rig.await(rig.leader().move(0, BinSet.of(0), "w1", 0, Start.at(rig.clock.wallMs() + 2_000)));
        String second = rig.await(rig.leader().previewDrain("w0")).preview();
        rig.run(4_000);
        assertThatThrownBy(() -> rig.leader().applyPreview(second, 0)).hasMessageContaining("bins have left w0");

        String third = rig.await(rig.leader().previewDrain("w0")).preview();
        rig.coordinators.remove(rig.leader());
        rig.run(4_000);
        rig.await(rig.leader().rebalance(Start.DRY_RUN));
        assertThatThrownBy(() -> rig.leader().applyPreview(third, 0)).hasMessageContaining("the leader changes");
        assertThat(rig.worker("w0").draining()).isFalse();
        assertThat(rig.leader().plans()).hasSize(1);
    }

    @Test
    void aScheduledPlanCopiesShortlyAheadAndKeepsItsCopiesThroughAChangeOfLeader() {
        Rig rig = withAnEmptyWorker();
        long atMs = rig.clock.wallMs() + 90_000;
        long id = rig.await(rig.leader().rebalance(Start.at(atMs))).id();
        rig.run(15_000);
        assertThat(rig.records(Follow.class)).isEmpty();

        rig.run(30_000);
        assertThat(rig.leader().plan(id).steps()).allMatch(step -> step.detail().endsWith("with its bins copied"));
        int follows = rig.records(Follow.class).size();
        rig.coordinators.remove(rig.leader());
        rig.run(atMs - rig.clock.wallMs() - 100);
        assertThat(rig.worker("w2").bins()).isZero();

        rig.run(1_500);
        assertThat(rig.leader().plan(id).steps())
                .allMatch(step -> step.state() == Step.State.COMPLETED && step.cutMs() >= atMs);
        assertThat(rig.records(Follow.class)).hasSize(follows);
        assertThat(rig.records(Unfollow.class))
                .noneMatch(record -> record.writer() == rig.writer("w2").writer.id());
    }

    @Test
    void aDailyRebalanceIsPlannedOnceADayWhoeverLeads() {
        Rig rig = withAnEmptyWorker();
        long atMs = rig.clock.wallMs() / 1_000 * 1_000 + 20_000;
        Daily daily = dailyAt(atMs);
        assertThat(rig.await(rig.leader().schedules().add(daily)))
                .extracting(ScheduleView::nextMs)
                .containsExactly(atMs);
        rig.run(5_000);
        rig.coordinators.remove(rig.leader());
        rig.run(20_000);
        assertThat(rig.leader().moves())
                .extracting(MoveView::cutMs)
                .isNotEmpty()
                .allMatch(cutMs -> cutMs >= atMs);
        assertThat(rig.worker("w2").bins()).isGreaterThan(74);

        rig.clock.elapsedMs += DAY_MS;
        rig.run(20_000);
        assertThat(rig.leader().plans())
                .filteredOn(plan -> plan.kind() == Plan.Kind.DAILY)
                .extracting(PlanView::startAtMs)
                .containsExactly(atMs, atMs + DAY_MS);

        rig.clock.elapsedMs += DAY_MS + 2 * 3_600_000;
        rig.run(20_000);
        assertThat(rig.leader().plans())
                .as("after a turn that was missed by hours")
                .hasSize(2);
    }

    @Test
    void aDaysPlanMovesNothingToAWorkerThatHasGotItsShareMeanwhile() {
        Rig rig = Rig.running(1, 0);
        rig.startWriter("w1");
        rig.run(500);
        rig.await(rig.leader().schedules().add(dailyAt(rig.clock.wallMs() / 1_000 * 1_000 + 300_000)));
        rig.run(2_000);
        BinSet planned = rig.leader().moves().stream()
                .filter(step -> step.stage() == 0)
                .map(MoveView::bins)
                .reduce(BinSet.EMPTY, BinSet::union);
        rig.await(rig.leader().move(0, BinSet.range(0, 240).minus(planned), "w1", 0, Start.NOW));
        rig.run(310_000);

        assertThat(rig.leader().status().movesPending()).isZero();
        assertThat(rig.bins()).allSatisfy(bins -> assertThat(bins).isBetween(112, 136));
    }

    @ParameterizedTest
    @CsvSource({"1, 124", "120, 120"})
    void aSavedRebalanceGoesAheadOnlyAsFarAsItStillEvensOut(int givenMeanwhile, int about) {
        Rig rig = Rig.running(1, 0);
        rig.startWriter("w1");
        rig.run(500);
        PlanView saved = rig.await(rig.leader().rebalance(Start.SAVE));
        BinSet planned = saved.steps().stream()
                .filter(step -> step.stage() == 0)
                .map(MoveView::bins)
                .reduce(BinSet.EMPTY, BinSet::union);
        BinSet others = BinSet.of(BinSet.range(0, 240).minus(planned).stream().limit(givenMeanwhile));
        rig.await(rig.leader().move(0, others, "w1", 0, Start.NOW));
        rig.run(10_000);
        rig.await(rig.leader().apply(saved.id(), 0));
        rig.run(10_000);

        assertThat(rig.worker("w1").bins()).isBetween(about - 8, about + 8);
    }

    @Test
    void aRebalanceCountsOnTheMoveThatIsEmptyingItsDestination() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w0").copies = false;
        rig.await(rig.leader().move(0, BinSet.range(120, 240), "w0", 0, Start.NOW));
        long id = rig.await(rig.leader().rebalance(Start.NOW)).id();
        rig.run(10_000);
        rig.writer("w0").copies = true;
        rig.run(10_000);

        assertThat(rig.leader().plan(id).steps())
                .isNotEmpty()
                .noneMatch(step -> step.detail().contains("other bins"));
        assertThat(rig.worker("w1").bins()).isGreaterThan(100);
    }

    @Test
    void aDaysPlanThatWasMadeIsLeftOutIfItsTimeIsMissedByHours() {
        Rig rig = withAnEmptyWorker();
        rig.await(rig.leader().schedules().add(dailyAt(rig.clock.wallMs() / 1_000 * 1_000 + 300_000)));
        rig.run(2_000);
        assertThat(rig.leader().status().movesPending()).isPositive();

        rig.clock.elapsedMs += 8 * 3_600_000;
        rig.run(20_000);

        assertThat(rig.leader().status().movesPending()).isZero();
        assertThat(rig.worker("w2").bins()).isZero();
    }

    @Test
    void removingAScheduleCancelsItsWaitingPlan() {
        Rig rig = withAnEmptyWorker();
        Daily daily = dailyAt(rig.clock.wallMs() / 1_000 * 1_000 + 10_000);
        rig.await(rig.leader().schedules().add(daily));
        rig.run(4_000);
        assertThat(rig.await(rig.leader().schedules().remove(daily))).isEmpty();
        rig.run(10_000);

        assertThat(rig.leader().plans()).extracting(PlanView::state).containsExactly(Plan.State.CANCELLED);
        assertThat(rig.worker("w2").bins() + rig.worker("w2").followedBins()).isZero();
        assertThatThrownBy(() -> rig.leader().schedules().remove(daily)).hasMessageContaining("no schedule");
    }

    @Test
    void aTimeOfDayComesOnceOnTheDaysWhenClocksChange() {
        Daily daily = Daily.of("02:30 Europe/Berlin");
        assertThat(next(daily, "2027-03-27T12:00:00Z")).isEqualTo("2027-03-28T01:30:00Z");
        assertThat(next(daily, "2027-03-28T01:30:00Z")).isEqualTo("2027-03-29T00:30:00Z");
        assertThat(next(daily, "2027-10-30T12:00:00Z")).isEqualTo("2027-10-31T00:30:00Z");
        assertThat(next(daily, "2027-10-31T00:30:00Z")).isEqualTo("2027-11-01T01:30:00Z");
    }

    @Test
    void workersThatWouldHaveTooMuchAreNamed() {
        Plan.Load idle = new Plan.Load(1, 1, 0);
        List<Plan.LoadChange> loads = List.of(0.5, 0.8, 0.95, 2.0, 1.0, 1.3).stream()
                .map(busy -> new Plan.LoadChange("w" + busy, idle, new Plan.Load(1, 1, busy)))
                .toList();
        assertThat(LoadWarnings.of(loads))
                .containsExactly(
                        "w2.0 (200% busy), w1.3 (130% busy), w1.0 (100% busy) and 1 more could not keep up,"
                                + " so steps would wait for capacity; add workers first",
                        "w0.8 (80% busy) would have little room for a burst");
    }

    private static String next(Daily daily, String after) {
        return Instant.ofEpochMilli(daily.nextMs(Instant.parse(after).toEpochMilli()))
                .toString();
    }

    private static Daily dailyAt(long timeMs) {
        ZoneId zone = ZoneId.of("Asia/Kathmandu");
        return new Daily(LocalTime.ofInstant(Instant.ofEpochMilli(timeMs), zone), zone);
    }

    private static Rig withAnEmptyWorker() {
        Rig rig = Rig.running(2, 0);
        rig.startWriter("w2");
        rig.run(500);
        return rig;
    }

    @Test
    void aPreviewOfAnEarlierLayoutStartsNoPlanOfALaterOne() {
        Rig former = Rig.running(4, 0);
        String shown = former.await(former.leader().previewDrain("w0")).preview();
        Restoration start = new Restoration(
                "",
                "",
                1,
                Restoration.FirstState.NONE,
                2,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Restoration.Inheritance.NONE);
        Rig later = new Rig(
                new Layout(former.layout.graph(), former.layout.spec().restoredBy(start)),
                CoordinatorSettings.DEFAULT.withExpectedWorkers(2).withStandbys(0));
        later.startCoordinator("c0");
        later.startWriter("w0");
        later.startWriter("w1");
        later.run(2_000);
        later.await(later.leader().previewDrain("w1"));

        assertThatThrownBy(() -> later.leader().applyPreview(shown, 0)).hasMessageContaining("there is no preview");
    }

    @Test
    void dailyRebalancesGoOnAfterOneWasPlannedInALeap() {
        Rig rig = withAnEmptyWorker();
        long atMs = rig.clock.wallMs() / 1_000 * 1_000 + 60_000;
        rig.await(rig.leader().schedules().add(dailyAt(atMs)));
        rig.clock.aheadMs = 7 * DAY_MS + 60_000;
        rig.run(20_000);
        rig.clock.aheadMs = DAY_MS;
        rig.run(20_000);

        assertThat(rig.leader().plans()).extracting(PlanView::startAtMs).contains(atMs + 7 * DAY_MS, atMs + DAY_MS);
    }
}
