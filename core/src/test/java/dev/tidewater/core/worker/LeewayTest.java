package dev.tidewater.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeewayTest {
    private static final int USUAL_ITEMS = 512;

    private final WorkerRig.Time time = new WorkerRig.Time();
    private final Leeway leeway = new Leeway(time);
    private int granted;

    @Test
    void theSlicesOfAllLanesShrinkUntilTheyFitTogether() {
        cycles(100, true, 4);
        assertThat(granted).isBetween(USUAL_ITEMS / 8, USUAL_ITEMS / 3);
    }

    @Test
    void slicesThatFitStayWhole() {
        cycles(100, true, 0);
        assertThat(granted).isEqualTo(USUAL_ITEMS);
    }

    @Test
    void onlyACrowdShrinksThemAndTheNextStartsWhereItEnded() {
        cycles(100, true, 4);
        cycles(100, false, 4);
        assertThat(granted).isEqualTo(USUAL_ITEMS);
        cycles(1, true, 4);
        assertThat(granted).isLessThan(USUAL_ITEMS / 3);
    }

    @Test
    void aThreadThatStaysCrowdedGetsWholeSlicesAgain() {
        cycles(100, true, 4);
        time.nowMs += Leeway.PATIENCE_MS;
        cycles(1, true, 4);
        assertThat(granted).isEqualTo(USUAL_ITEMS);
    }

    /// In each of the slow lanes, 128 items take a millisecond.
    private void cycles(int count, boolean isCrowded, int slowLanes) {
        IntStream.range(0, count).forEach(_ -> {
            leeway.beginCycle(isCrowded, time.nowMs);
            IntStream.range(0, 4)
                    .forEach(lane -> leeway.run(USUAL_ITEMS, items -> {
                        granted = items;
                        time.nowMs += lane < slowLanes ? items / 128 : 0;
                        return true;
                    }));
        });
    }
}
