package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static dev.tidewater.kafka.LoopTime.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BurstWindowTest {
    private static final int BURST_BYTES = 8 << 20;

    private final BurstWindow window = new BurstWindow();
    private long nowNs = SECOND;

    /// Sends what the window admits, has it acknowledged after a while, and returns its size.
    private int trip(int bytes, long tripMs) {
        int admitted = window.admit(bytes, nowNs);
        window.onSent(admitted);
        long sentNs = nowNs;
        nowNs += tripMs * MS;
        window.onReturned(admitted);
        window.onAcknowledged(sentNs, nowNs);
        return admitted;
    }

    private int trips(int count, long tripMs) {
        for (int i = 1; i < count; i++) {
            trip(BURST_BYTES, tripMs);
        }
        return trip(BURST_BYTES, tripMs);
    }

    @BeforeEach
    void learnTheUsualRoundTrip() {
        assertThat(trip(100, 4)).isEqualTo(100);
    }

    @Test
    void growsWhileRoundTripsStayShort() {
        assertThat(trips(1, 8)).isEqualTo(BurstWindow.FIRST_BYTES);
        assertThat(trips(15, 8)).isGreaterThan(1 << 20);
    }

    @Test
    void doublesWhileNothingQueues() {
        assertThat(trips(5, 5)).isEqualTo(16 * BurstWindow.FIRST_BYTES);
    }

    @Test
    void shrinksWhileTheyAreLongButNeverCloses() {
        assertThat(trips(2, 30)).isEqualTo(BurstWindow.FIRST_BYTES / 2);
        assertThat(trips(20, 30)).isEqualTo(BurstWindow.LEAST_BYTES);
    }

    @Test
    void theNextBurstStartsNearTheNarrowestOfTheLast() {
        trips(20, 30);
        assertThat(trips(25, 5)).isGreaterThan(BurstWindow.FIRST_BYTES);
        nowNs += 10 * SECOND;
        assertThat(trips(1, 5)).isEqualTo(2 * BurstWindow.LEAST_BYTES);
    }

    @Test
    void aLogThatIsAlwaysSlowIsNotTakenForCongested() {
        for (int i = 0; i < 200; i++) {
            trip(100, 40);
        }
        assertThat(trips(5, 50)).isGreaterThan(BurstWindow.FIRST_BYTES);
    }
}
