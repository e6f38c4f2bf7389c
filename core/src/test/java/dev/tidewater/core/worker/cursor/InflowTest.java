package dev.tidewater.core.worker.cursor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InflowTest {
    private static final long DELIVERY_MS = 7;

    private final Inflow inflow = new Inflow();
    private long timeMs = 1_000_000;

    private void receive(int batches, long gapMs) {
        for (int batch = 0; batch < batches; batch++) {
            timeMs += gapMs;
            for (int event = 0; event < 100; event++) {
                inflow.onEvent(timeMs, timeMs + DELIVERY_MS);
            }
        }
    }

    @Test
    void aFlowingLaneIsAwaitedForAFewOfItsGaps() {
        receive(100, 6);
        assertThat(inflow.expectedByMs() - timeMs - DELIVERY_MS).isBetween(12L, 30L);
    }

    @Test
    void rareBatchesAreNotAwaitedHoweverLarge() {
        receive(100, 100);
        assertThat(inflow.expectedByMs()).isZero();
    }

    @Test
    void oneStallDoesNotEndTheFlowButThinningDoes() {
        receive(100, 6);
        receive(1, 5_000);
        assertThat(inflow.expectedByMs()).isGreaterThan(timeMs);
        receive(3, 5_000);
        assertThat(inflow.expectedByMs()).isZero();
    }
}
