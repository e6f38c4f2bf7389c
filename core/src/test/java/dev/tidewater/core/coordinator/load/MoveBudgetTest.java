package dev.tidewater.core.coordinator.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.message.Closing;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.PaceLimits;
import dev.tidewater.core.plan.Slot;
import dev.tidewater.core.plan.Step;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class MoveBudgetTest {
    private static final long LIMIT = PaceLimits.DEFAULT.workerBytesPerSecond();
    /// A hundredth of its stage.
    private static final Step SMALL = step("b", "a", 1 << 20);

    private final Fixtures.HandClock clock = new Fixtures.HandClock();
    private final MoveBudget budget = new MoveBudget(PaceLimits.DEFAULT, Fixtures.layout(4, 1_200, 0), clock);

    @Test
    void speedsUpWhileLatencyHolds() {
        seconds(10, false, 10, 10, 10);
        assertThat(budget.bytesPerSecond("a", 1)).isEqualTo(LIMIT / 4);
        seconds(4, true, 11, 10, 12);
        assertThat(budget.bytesPerSecond("a", 1)).isEqualTo(LIMIT);
    }

    @Test
    void standbysShareTheClustersLimit() {
        seconds(10, false, 10, 10, 10);
        seconds(4, true, 10, 10, 10);
        for (int worker = 0; worker < 256; worker++) {
            budget.countFetching(new Slot("w" + worker, 0));
            budget.countFetching(new Slot("w" + worker, 1));
        }
        assertThat(budget.bytesPerSecond("a", 0)).isEqualTo(PaceLimits.DEFAULT.clusterBytesPerSecond() / 256);
        assertThat(budget.fetchingThreads("w0")).isEqualTo(2);

        seconds(1, false, 10, 10, 10);
        assertThat(budget.bytesPerSecond("a", 0)).isEqualTo(LIMIT);
    }

    @Test
    void oneSlowWorkerSlowsOnlyItsOwnCopiesAndHandoffs() {
        seconds(10, false, 10, 10, 10);
        seconds(4, true, 100, 10, 10);
        assertThat(budget.bytesPerSecond("a", 2)).isEqualTo(LIMIT / 16);
        assertThat(budget.bytesPerSecond("b", 2)).isEqualTo(LIMIT);
        assertThat(handoffsIn(10_000, step("a", "b", 0))).isEqualTo(13);
        assertThat(handoffsIn(10_000, step("c", "b", 0))).isEqualTo(201);
    }

    @Test
    void surgeSlowsEveryoneButStopsNobody() {
        seconds(10, false, 10, 10, 10);
        seconds(4, true, 100, 100, 10);
        assertThat(budget.bytesPerSecond("c", 1)).isEqualTo(LIMIT / 16);
        assertThat(budget.copyWaitsFor("a", false)).isNull();
        budget.countCopy(step("b", "a", Step.MAX_BYTES), false, 0);
        assertThat(budget.copyWaitsFor("a", true)).isEqualTo("earlier steps to the same worker");
    }

    @Test
    void latencyThatTheSlowestPaceDoesNotLowerStopsHoldingMovesBack() {
        seconds(10, false, 10, 10, 10);
        seconds(11, true, 100, 10, 10);
        assertThat(budget.bytesPerSecond("a", 1)).isEqualTo(LIMIT);
    }

    @Test
    void latencyThatItDoesLowerNeverBecomesUsual() {
        seconds(10, false, 10, 10, 10);
        for (int second = 0; second < 300; second++) {
            seconds(1, true, budget.bytesPerSecond("a", 1) > LIMIT / 8 ? 100 : 10, 10, 10);
            assertThat(budget.bytesPerSecond("a", 1)).isLessThan(LIMIT / 4);
        }
    }

    @Test
    void eachSinkIsHeldToItsOwnUsualLatency() {
        for (int second = 0; second < 30; second++) {
            second(false, second % 10 == 0 ? Map.of("scores", 10L, "windows", 500L) : Map.of("scores", 10L));
        }
        second(true, Map.of("scores", 10L, "windows", 500L));
        assertThat(budget.bytesPerSecond("a", 1)).isEqualTo(LIMIT * 3 / 8);
        second(true, Map.of("scores", 10L, "windows", 900L));
        assertThat(budget.bytesPerSecond("a", 1)).isEqualTo(LIMIT * 3 / 16);
    }

    @Test
    void harmThatIsReportedAfterAShortMoveSlowsTheNextForAWhile() {
        seconds(10, false, 10, 10, 10);
        budget.payForStandbys(new Slot("a", 0));
        seconds(1, false, 10, 10, 10);
        seconds(1, false, 100, 100, 100);
        seconds(3, false, 10, 10, 10);
        assertThat(budget.bytesPerSecond("a", 1)).isLessThan(LIMIT / 4);
        seconds(30, false, 10, 10, 10);
        assertThat(budget.bytesPerSecond("a", 1)).isEqualTo(LIMIT / 4);
    }

    @Test
    void aWorkerThatWasIdleIsHeldToTheOthersLatencyAndNotToItsFirst() {
        seconds(10, false, 0, 0, 20);
        seconds(1, true, 3, 100, 20);
        seconds(3, true, 20, 100, 20);
        assertThat(budget.bytesPerSecond("a", 2)).isEqualTo(LIMIT);
        assertThat(budget.bytesPerSecond("b", 2)).isEqualTo(LIMIT / 16);
    }

    @Test
    void lagThatWasThereBeforeIsNoHarmButNewLagIs() {
        lag(3, false, true);
        lag(4, true, true);
        assertThat(budget.bytesPerSecond("a", 1)).isEqualTo(LIMIT);
        lag(1, true, false);
        lag(20, true, true);
        assertThat(budget.bytesPerSecond("a", 1)).isEqualTo(LIMIT / 16);
    }

    @Test
    void onlyTheWorkerThatRelievesAnotherIsSparedThePace() {
        seconds(10, false, 10, 10, 10);
        seconds(4, true, 100, 100, 10);
        budget.setRelieving(Set.of("a"));
        assertThat(budget.bytesPerSecond("a", 2)).isEqualTo(LIMIT);
        assertThat(budget.bytesPerSecond("b", 2)).isEqualTo(LIMIT / 16);
    }

    @Test
    void smallCopiesAreSpreadOutEvenAtFullSpeedAndFurtherWhileTheyShow() {
        seconds(10, false, 10, 10, 10);
        seconds(4, true, 10, 10, 10);
        assertThat(copiesIn(1_000)).isEqualTo(11);
        seconds(4, true, 30, 10, 10);
        assertThat(copiesIn(16_000)).isEqualTo(10);
    }

    @Test
    void stepsThatCouldNotWaitHoldOthersBackOnlyForAWhile() {
        for (int step = 0; step < 1_000; step++) {
            budget.payForCopy(SMALL, false);
        }
        budget.beginCount();
        assertThat(budget.copyWaitsFor("a", false)).isEqualTo("a rest between steps");
        assertThat(budget.copyWaitsFor("b", false)).isNull();
        clock.elapsedMs += 3_000;
        assertThat(budget.copyWaitsFor("a", false)).isNull();
    }

    @Test
    void onlyWhatIsHurriedBeginsFromJustBeforeAClosingUntilItsEnd() {
        closeAt(new Closing(clock.wallMs(), 10_000, 2_000));
        clock.elapsedMs += 9_800;
        assertThat(budget.handoffWaitsFor(SMALL, false)).isNull();
        for (long laterMs : new long[] {100, 2_000}) {
            clock.elapsedMs += laterMs;
            assertThat(budget.handoffWaitsFor(SMALL, false)).isEqualTo("the end of a closing");
            assertThat(budget.handoffWaitsFor(step("a", "b", 0), false)).isEqualTo("the end of a closing");
            assertThat(budget.copyWaitsFor("a", false)).isEqualTo("the end of a closing");
            assertThat(budget.bytesPerSecond("a", 1)).isEqualTo(LIMIT / 16);
            assertThat(budget.handoffWaitsFor(SMALL, true)).isNull();
            assertThat(budget.handoffWaitsFor(step("b", "c", 0), false)).isNull();
        }
        clock.elapsedMs += 100;
        assertThat(budget.handoffWaitsFor(SMALL, false)).isNull();
    }

    @Test
    void closingsThatNeverEndStillLeaveTime() {
        closeAt(new Closing(clock.wallMs(), 3_000, 5_000));
        assertThat(handoffsIn(3_000, SMALL)).isBetween(10, 11);
    }

    @Test
    void expectedTimeCountsOnThePaceGrowingUnlessMovesHurt() {
        List<Step> gibibyte = Collections.nCopies(8, step("b", "a", Step.MAX_BYTES));
        seconds(10, false, 10, 10, 10);
        assertThat(budget.expectedMs(gibibyte)).isBetween(7_000L, 7_500L);
        seconds(4, true, 100, 10, 10);
        assertThat(budget.expectedMs(gibibyte)).isBetween(64_000L, 66_000L);
    }

    @Test
    void expectedTimeCountsTheGapsBetweenSmallSteps() {
        seconds(10, false, 10, 10, 10);
        seconds(4, true, 10, 10, 10);
        assertThat(budget.expectedMs(Collections.nCopies(100, SMALL))).isBetween(10_000L, 12_000L);
    }

    private static Step step(String from, String to, long bytes) {
        return new Step(new LaneId(0, 0), BinSet.range(0, 12), new Slot(from, 0), new Slot(to, 0), bytes, false);
    }

    private int copiesIn(long durationMs) {
        return countIn(
                durationMs, () -> budget.copyWaitsFor("a", false) == null, () -> budget.payForCopy(SMALL, false));
    }

    private int handoffsIn(long durationMs, Step step) {
        return countIn(durationMs, () -> budget.handoffWaitsFor(step, false) == null, () -> budget.payForHandoff(step));
    }

    private int countIn(long durationMs, BooleanSupplier mayBegin, Runnable pay) {
        int count = 0;
        for (long endMs = clock.elapsedMs + durationMs; clock.elapsedMs < endMs; clock.elapsedMs += 10) {
            for (; mayBegin.getAsBoolean() && count < 1_000; count++) {
                pay.run();
                budget.beginCount();
            }
        }
        return count;
    }

    private void closeAt(Closing closing) {
        budget.adjust(Map.of("a", new Reading(Map.of(), true, false, closing)), false);
    }

    private void lag(int seconds, boolean moving, boolean lags) {
        for (int second = 0; second < seconds; second++) {
            budget.adjust(Map.of("a", new Reading(Map.of("scores", lags ? 2_000L : 10L), true, lags, null)), moving);
        }
    }

    private void second(boolean moving, Map<String, Long> p99sMs) {
        budget.adjust(Map.of("a", new Reading(p99sMs, true, false, null)), moving);
    }

    private void seconds(int count, boolean moving, long aMs, long bMs, long cMs) {
        for (int second = 0; second < count; second++) {
            budget.adjust(Map.of("a", reading(aMs), "b", reading(bMs), "c", reading(cMs)), moving);
        }
    }

    private static Reading reading(long p99Ms) {
        return new Reading(p99Ms == 0 ? Map.of() : Map.of("scores", p99Ms), p99Ms > 0, false, null);
    }
}
