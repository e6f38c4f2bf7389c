package dev.tidewater.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.model.Clock;
import org.junit.jupiter.api.Test;

class StrideTest {
    private record Copying(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.bytes(), Codecs.bytes()).sink("out", Codecs.bytes());
        }
    }

    private long nowNs;
    private int slices;
    private final Stride stride = new Stride(new Clock() {
        @Override
        public long nowNs() {
            return nowNs;
        }

        @Override
        public long wallMs() {
            return nowMs();
        }
    });

    @Test
    void withoutABacklogALaneGetsOneSliceAndEveryCycleReports() {
        stride.beginCycle(0);
        assertThat(furtherSlices(1, 1000)).isZero();
        assertThat(stride.reports(0)).isTrue();
        assertThat(stride.reports(1)).isTrue();
    }

    @Test
    void aStrideEndsWithItsWorkItsSlicesOrItsShareOfTheCycle() {
        stride.beginCycle(3);
        assertThat(furtherSlices(1, 5)).isEqualTo(5);
        assertThat(furtherSlices(1, 1000)).isEqualTo(Stride.MOST_SLICES - 1);
        assertThat(furtherSlices(Stride.CYCLE_NS / 6, 1000)).isEqualTo(2);
    }

    @Test
    void aBacklogStillReportsItsFrontiers() {
        stride.beginCycle(1);
        assertThat(stride.reports(0)).isTrue();
        assertThat(stride.reports(Stride.REPORT_MS - 1)).isFalse();
        assertThat(stride.reports(Stride.REPORT_MS)).isTrue();
    }

    @Test
    void aCursorIsBehindOnlyWhileOldInputIsLeft() {
        LaneRig rig = new LaneRig(new Copying("job"), 1);
        rig.hold(0, () -> false, _ -> {});
        for (int i = 0; i < 3; i++) {
            rig.append(5_000, new byte[] {1});
        }
        rig.cursor.advance(Long.MAX_VALUE, 1);
        rig.nowMs = 5_500;
        assertThat(rig.cursor.isBehind()).isFalse();
        rig.nowMs = 60_000;
        assertThat(rig.cursor.isBehind()).isTrue();
        rig.cursor.advance(Long.MAX_VALUE, 100);
        assertThat(rig.cursor.isBehind()).isFalse();
    }

    private int furtherSlices(long sliceNs, int available) {
        slices = 0;
        stride.extend(() -> {
            nowNs += sliceNs;
            return ++slices < available;
        });
        return slices;
    }
}
