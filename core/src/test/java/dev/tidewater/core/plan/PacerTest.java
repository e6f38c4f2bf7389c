package dev.tidewater.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long LIMIT = PaceLimits.DEFAULT.workerBytesPerSecond();

    private final Pacer pacer = new Pacer(PaceLimits.DEFAULT);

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
    void expectedTimeCountsOnThePaceGrowingUnlessMovesHurt() {
        Step step = new Step(new LaneId(0, 0), BinSet.of(0), new Slot("b", 0), new Slot("a", 0), Step.MAX_BYTES);
        List<Step> gibibyte = Collections.nCopies(8, step);
        seconds(10, false, 10, 10, 10);
        assertThat(pacer.expectedMs(gibibyte)).isBetween(7_000L, 7_500L);
        seconds(4, true, 100, 10, 10);
        assertThat(pacer.expectedMs(gibibyte)).isBetween(64_000L, 66_000L);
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
