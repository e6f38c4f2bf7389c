package dev.tidewater.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RushHoursTest {
    @Test
    void aSurgeStaysInOneZone() {
        RushHours rush = new RushHours();
        rush.surge(10_000_000);

        assertThat(rush.factor(4, 9_999_999)).isEqualTo(1);
        assertThat(rush.factor(4, 900_000_000)).isEqualTo(3);
        assertThat(rush.factor(5, 900_000_000)).isEqualTo(1);
    }

    @Test
    void theRushMovesOnAfterEachTurnAndEndsWithItsPhase() {
        RushHours rush = new RushHours();
        rush.set(10_000_000, 70_000_000, Duration.ofSeconds(30));

        assertThat(rush.factor(4, 9_999_999)).isEqualTo(1);
        assertThat(rush.factor(4, 39_999_999)).isCloseTo(2.8, within(1e-9));
        assertThat(rush.factor(4, 40_000_000)).isCloseTo(0.4, within(1e-9));
        assertThat(rush.factor(5, 40_000_000)).isCloseTo(2.8, within(1e-9));
        assertThat(rush.factor(5, 70_000_000)).isEqualTo(1);
    }
}
