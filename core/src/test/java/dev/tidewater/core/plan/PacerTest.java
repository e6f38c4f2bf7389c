package dev.tidewater.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long LIMIT = PaceLimits.DEFAULT.workerBytesPerSecond();

    private final Pacer pacer = new Pacer(PaceLimits.DEFAULT, lane -> lane.stage() == 0 ? 256 : 32_768);

    @Test
    void speedsUpWhileLatencyHolds() {
        seconds(10, false, 10, 10, 10);
        assertThat(pacer.bytesPerSecond("a", 1)).isEqualTo(LIMIT / 4);
        seconds(4, true, 11, 10, 12);
        assertThat(pacer.bytesPerSecond("a", 1)).isEqualTo(LIMIT);
    }

    @Test
    void oneSlowWorkerSlowsOnlyItself() {
        seconds(10, false, 10, 10, 10);
        seconds(4, true, 100, 10, 10);
        assertThat(pacer.bytesPerSecond("a", 2)).isEqualTo(LIMIT / 16);
        assertThat(pacer.bytesPerSecond("b", 2)).isEqualTo(LIMIT);
    }

    @Test
    void surgeSlowsEveryoneButStopsNobody() {
        seconds(10, false, 10, 10, 10);
        seconds(10, true, 100, 100, 10);
        assertThat(pacer.bytesPerSecond("c", 1)).isEqualTo(LIMIT / 16);
        assertThat(pacer.steps("a")).isOne();
    }

    @Test
    void harmThatIsReportedAfterAShortMoveSlowsTheNextForAWhile() {
        seconds(10, false, 10, 10, 10);
        long usualGapMs = pacer.gapMs("a", 1);
        seconds(1, true, 10, 10, 10);
        seconds(1, false, 100, 100, 100);
        seconds(3, false, 10, 10, 10);
        assertThat(pacer.gapMs("a", 1)).isGreaterThan(usualGapMs);
        seconds(30, false, 10, 10, 10);
        assertThat(pacer.gapMs("a", 1)).isEqualTo(usualGapMs);
    }

    @Test
    void aWorkerThatWasIdleIsHeldToTheOthersLatencyAndNotToItsFirst() {
        seconds(10, false, 0, 0, 20);
        seconds(1, true, 3, 100, 20);
        seconds(4, true, 20, 100, 20);
        assertThat(pacer.bytesPerSecond("a", 2)).isEqualTo(LIMIT);
        assertThat(pacer.bytesPerSecond("b", 2)).isEqualTo(LIMIT / 16);
    }

    @Test
    void lagThatWasThereBeforeIsNoHarmButNewLagIs() {
        lag(3, false, 2_000);
        lag(4, true, 9_000);
        assertThat(pacer.bytesPerSecond("a", 1)).isEqualTo(LIMIT);

        lag(1, true, 0);
        lag(4, true, 2_000);
        assertThat(pacer.bytesPerSecond("a", 1)).isEqualTo(LIMIT / 16);
    }

    private void lag(int seconds, boolean moving, long lagMs) {
        for (int second = 0; second < seconds; second++) {
            pacer.adjust(Map.of("a", new Pacer.Reading(10_000 + lagMs * 1000, lagMs)), moving);
        }
    }

    @Test
    void onlyTheWorkerThatRelievesAnotherIsSparedThePace() {
        seconds(10, false, 10, 10, 10);
        seconds(10, true, 100, 100, 10);
        pacer.setRelieving(Set.of("a"));
        assertThat(pacer.bytesPerSecond("a", 2)).isEqualTo(LIMIT);
        assertThat(pacer.bytesPerSecond("b", 2)).isEqualTo(LIMIT / 16);
    }

    @Test
    void aStepWeighsByItsBytesOrItsShareOfTheLane() {
        assertThat(weight(0, 64, 1 << 20)).isEqualTo(0.25);
        assertThat(weight(1, 64, 1 << 20)).isEqualTo(1 / 16.0);
        assertThat(weight(1, 64, 16 << 20)).isEqualTo(1 / 8.0);
        assertThat(weight(1, 64, 32 << 20)).isOne();
    }

    private double weight(int stage, int bins, long bytes) {
        return pacer.weightOf(
                new Step(new LaneId(stage, 0), BinSet.range(0, bins), new Slot("b", 0), new Slot("a", 0), bytes, false),
                false);
    }

    @Test
    void expectedTimeCountsOnThePaceGrowingUnlessMovesHurt() {
        Step step = new Step(new LaneId(0, 0), BinSet.of(0), new Slot("b", 0), new Slot("a", 0), Step.MAX_BYTES, false);
        List<Step> gibibyte = Collections.nCopies(8, step);
        seconds(10, false, 10, 10, 10);
        assertThat(pacer.expectedMs(gibibyte)).isBetween(7_000L, 7_500L);
        seconds(4, true, 100, 10, 10);
        assertThat(pacer.expectedMs(gibibyte)).isBetween(64_000L, 66_000L);
    }

    @Test
    void expectedTimeCountsTheGapsBetweenSmallSteps() {
        Step step = new Step(new LaneId(0, 0), BinSet.range(0, 64), new Slot("b", 0), new Slot("a", 0), 1 << 20, false);
        seconds(10, false, 10, 10, 10);
        seconds(4, true, 10, 10, 10);
        assertThat(pacer.expectedMs(Collections.nCopies(100, step))).isBetween(10_000L, 12_000L);
    }

    private void seconds(int count, boolean moving, long aMs, long bMs, long cMs) {
        for (int second = 0; second < count; second++) {
            pacer.adjust(
                    Map.of(
                            "a",
                            new Pacer.Reading(aMs * 1000, 0),
                            "b",
                            new Pacer.Reading(bMs * 1000, 0),
                            "c",
                            new Pacer.Reading(cMs * 1000, 0)),
                    moving);
        }
    }
}
