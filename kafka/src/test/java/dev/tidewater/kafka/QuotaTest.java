package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static dev.tidewater.kafka.LoopTime.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuotaTest {
    private final Throttles throttles = new Throttles();
    private final ByteAllowance allowance = new ByteAllowance();

    @Test
    void aStallCountsFromTheEndOfAThrottle() {
        assertThat(throttles.unexplainedNs(SECOND, 4 * SECOND)).isEqualTo(3 * SECOND);
        throttles.add(100 * SECOND, 4 * SECOND);
        assertThat(throttles.unexplainedNs(SECOND, 104 * SECOND)).isZero();
        assertThat(throttles.unexplainedNs(SECOND, 107 * SECOND)).isEqualTo(3 * SECOND);
        assertThat(throttles.unexplainedNs(106 * SECOND, 107 * SECOND)).isEqualTo(SECOND);
        assertThat(throttles.unexplainedNs(Long.MAX_VALUE, 107 * SECOND)).isZero();
    }

    @Test
    void throttlesAtOneBrokerDoNotHideTheLossOfAnotherForEver() {
        for (long nowNs = 0; nowNs <= 70 * SECOND; nowNs += SECOND) {
            throttles.add(SECOND, nowNs);
        }
        assertThat(throttles.unexplainedNs(0, 70 * SECOND)).isEqualTo(9 * SECOND);
    }

    @Test
    void theLongestThrottleIsRememberedForAWhile() {
        throttles.add(5 * MS, 0);
        assertThat(throttles.recentNs(0)).isZero();
        throttles.add(9 * SECOND, 0);
        throttles.add(SECOND, 10 * SECOND);
        assertThat(throttles.recentNs(20 * SECOND)).isEqualTo(9 * SECOND);
        throttles.add(SECOND, 25 * SECOND);
        assertThat(throttles.recentNs(25 * SECOND)).isEqualTo(SECOND);
        assertThat(throttles.recentNs(45 * SECOND)).isZero();
    }

    @Test
    void requestsShrinkAfterALongThrottleAndGrowBack() {
        allowance.onAnswer(1_000_000, SECOND, 0);
        assertThat(allowance.bytes(0)).isEqualTo(ByteAllowance.MOST_BYTES);
        allowance.onAnswer(1_000_000, 10 * SECOND, 0);
        assertThat(allowance.bytes(10 * SECOND)).isEqualTo(50_000);
        assertThat(allowance.bytes(14 * SECOND)).isEqualTo(200_000);
        assertThat(allowance.bytes(1_000_000 * SECOND)).isEqualTo(ByteAllowance.MOST_BYTES);
        allowance.onAnswer(100, 10 * SECOND, 20 * SECOND);
        assertThat(allowance.bytes(30 * SECOND)).isEqualTo(ByteAllowance.LEAST_BYTES);
    }
}
