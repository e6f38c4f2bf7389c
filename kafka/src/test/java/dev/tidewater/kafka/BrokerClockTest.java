package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerClockTest {
    private final BrokerClock clock = new BrokerClock();
    private long nowMs = 1_800_000_000_000L;

    private void append(long aheadMs, long thereMs, long backMs) {
        long stampMs = nowMs + thereMs + aheadMs;
        nowMs += thereMs + backMs;
        clock.onStamped(0, stampMs, nowMs, thereMs + backMs);
    }

    @Test
    void slowAppendsAreNotTakenForAnOffset() {
        append(0, 900, 2);
        append(0, 0, 900);
        append(0, 0, 0);

        assertThat(clock.offsetMs()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, -80, 80, 3_600_000})
    void theQuickestAppendBoundsTheError(long aheadMs) {
        append(aheadMs, 30, 30);
        append(aheadMs, 2, 2);
        append(aheadMs, 30, 30);

        assertThat(clock.offsetMs()).isBetween(aheadMs - 4, aheadMs + 4);
    }

    @Test
    void itFollowsAClockThatIsPutRight() {
        append(5_000, 2, 2);
        append(0, 2, 2);

        assertThat(clock.offsetMs()).isBetween(-4L, 4L);
    }

    @Test
    void anAnswerWithoutAStampSaysNothing() {
        clock.onStamped(0, -1, nowMs, 4);

        assertThat(clock.offsetMs()).isZero();
    }

    @Test
    void aStepOfThisMachinesClockDoesNotMoveThePresent() {
        long[] wallMs = {1_000_000};
        BrokerClock stepped = new BrokerClock(() -> wallMs[0], () -> 0);
        assertThat(stepped.isKnown()).isFalse();
        stepped.onStamped(0, 1_000_000, wallMs[0], 0);
        assertThat(stepped.isKnown()).isTrue();
        for (long stepMs : new long[] {10_000, -100_000}) {
            wallMs[0] += stepMs;
            assertThat(wallMs[0] + stepped.offsetMs()).isEqualTo(1_000_000);
            assertThat(stepped.isKnown()).isFalse();
        }
    }

    @Test
    void thePresentIsTheBrokersOnceOneHasStampedAnAppend() {
        BrokerClock slow = new BrokerClock(() -> 1_000_000, () -> 0);
        slow.onStamped(0, 9_000_000, 1_000_000, 0);

        assertThat(slow.presentMs().orElseThrow()).isBetween(8_999_999L, 9_000_000L);
    }

    @Test
    void beforeThatThisMachinesClockDoesNotDecide() {
        assertThat(new BrokerClock(() -> 1_000_000, () -> 0).presentMs())
                .as("the present before any append")
                .isEmpty();
    }
}
