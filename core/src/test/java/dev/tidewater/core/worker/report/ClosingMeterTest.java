package dev.tidewater.core.worker.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.message.Closing;
import org.junit.jupiter.api.Test;

class ClosingMeterTest {
    private final ClosingMeter meter = new ClosingMeter();

    @Test
    void theLargeBurstsAreFoundAmongSmallOnesAndAfterAHugeOne() {
        burst(2_000, 1_000_000, 9_000);
        for (long timeMs = 3_000; timeMs < 40_000; timeMs += 1_000) {
            boolean isClosing = timeMs % 10_000 == 2_000;
            burst(timeMs, isClosing ? 1_000 : 10, isClosing ? 800 : 60);
        }
        assertThat(meter.take()).isEqualTo(new Closing(32_000, 10_000, 800));
    }

    @Test
    void anEvenFlowHasNoneHoweverLateItIs() {
        for (long timeMs = 0; timeMs < 1_000; timeMs++) {
            meter.add(timeMs, 200, 900);
        }
        assertThat(meter.take()).isNull();
    }

    @Test
    void norHaveBurstsThatAreSoonOver() {
        burst(1_000, 10, 5);
        burst(2_000, 10, 5);
        assertThat(meter.take()).isNull();
    }

    @Test
    void burstsThatHaveStoppedComingAreForgotten() {
        burst(1_000, 10, 500);
        burst(3_000, 10, 500);
        assertThat(meter.take()).isEqualTo(new Closing(3_000, 2_000, 500));
        meter.add(7_000, 1, 5);
        assertThat(meter.take()).isNull();
    }

    private void burst(long timeMs, long weight, long lastsMs) {
        for (int sample = 1; sample <= 20; sample++) {
            meter.add(timeMs, weight, lastsMs * sample / 20);
        }
    }
}
