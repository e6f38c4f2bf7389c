package dev.tidewater.core.coordinator.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.message.Usage;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Layout;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoadsTest {
    private final Layout layout = Fixtures.layout(4, 240, 1);

    @Test
    void aWriterIsOverloadedOnlyByALagThatLastsAndWillNotSoonClear() {
        assertThat(afterLags(0, 900, 1_800, 0).isOverloaded()).isFalse();
        assertThat(afterLags(0, 600, 1_100, 1_600).isOverloaded()).isFalse();
        assertThat(afterLags(600, 1_100, 1_600, 2_100).isOverloaded()).isTrue();
        assertThat(afterLags(9_000, 8_000, 7_000, 6_000).isOverloaded()).isTrue();
        assertThat(afterLags(9_000, 8_000, 7_000, 6_000, 5_000, 4_000).isOverloaded())
                .isFalse();
    }

    @Test
    void theGrowthOfALagSaysHowMuchAWriterIsAskedToDo() {
        assertThat(afterLags(600, 1_100, 1_600, 2_100).demand()).isCloseTo(2, within(0.01));
        assertThat(afterLags(20_000, 17_000, 14_000).demand()).isCloseTo(0.25, within(0.01));
    }

    @Test
    void aPauseInALongCatchUpIsNoOverloadUntilItHasLastedAMinute() {
        LongStream stalled = LongStream.range(0, 70).map(second -> 2_000_000 + second * 1_000);
        long[] lagsMs = LongStream.concat(LongStream.of(9_000_000), stalled).toArray();
        assertThat(afterLags(Arrays.copyOf(lagsMs, 20)).isCatchingUp()).isTrue();
        assertThat(afterLags(lagsMs).isCatchingUp()).isFalse();
        assertThat(afterLags(600, 1_100, 1_600, 2_100).isCatchingUp()).isFalse();
    }

    @Test
    void aClosingHardlyChangesWhatAnExchangesBinWeighs() {
        LaneFigures figures = new LaneFigures(layout.stage(1));
        for (long second = 0; second < 300; second += 3) {
            figures.onReport(0, 1, second % 30 == 0 ? 1_000 : 0, 0, false, second * 1_000);
            if (second > 120) {
                assertThat(figures.work[0]).isBetween(75f, 125f);
            }
        }
    }

    @Test
    void aNewOwnersReplayIsNotCountedAsWork() {
        LaneFigures figures = new LaneFigures(layout.stage(0));
        figures.onReport(0, 1, 100, 5, false, 0);
        figures.onReport(0, 2, 900, 7, false, 3_000);
        assertThat(figures.work[0]).isEqualTo(100);
        assertThat(figures.bytes[0]).isEqualTo(7);
    }

    /// One report a second.
    private static WriterMeter afterLags(long... lagsMs) {
        WriterMeter meter = new WriterMeter(load(0), 1, 0);
        LongStream.range(0, lagsMs.length).forEach(second -> meter.onLoad(load(lagsMs[(int) second]), second * 1_000));
        return meter;
    }

    private static WorkerMessage.Load load(long lagMs) {
        return new WorkerMessage.Load(1, 1, 0, 0, 0, 0, lagMs, Map.of(), 0, null, null, Usage.NONE);
    }
}
