package dev.tidewater.core.coordinator.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.coordinator.Leader;
import dev.tidewater.core.plan.PaceLimits;
import dev.tidewater.core.plan.Pacer;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CopySpacerTest {
    private final Fixtures.HandClock clock = new Fixtures.HandClock();
    private final Pacer pacer = new Pacer(PaceLimits.DEFAULT, _ -> 256);
    private final CopySpacer spacer = new CopySpacer(pacer, clock);

    @Test
    void smallStepsBeginFurtherApartWhileTheyShow() {
        pacer.adjust(Map.of("a", new Pacer.Reading(10_000, 0)), false);
        int atFirst = passedIn(10_000);
        for (int second = 0; second < 3; second++) {
            pacer.adjust(Map.of("a", new Pacer.Reading(30_000, 0)), true);
        }
        assertThat(passedIn(10_000)).isBetween(atFirst / 4, atFirst / 3);
        assertThat(spacer.admits("b")).isTrue();
    }

    @Test
    void smallStepsAreSpreadOutEvenAtTheTopPace() {
        for (int second = 0; second < 10; second++) {
            pacer.adjust(Map.of("a", new Pacer.Reading(10_000, 0)), true);
        }
        assertThat(pacer.bytesPerSecond("a", 1)).isEqualTo(PaceLimits.DEFAULT.workerBytesPerSecond());
        assertThat(passedIn(1_000)).isBetween(10, 12);
    }

    @Test
    void stepsThatCouldNotWaitHoldOthersBackOnlyForAWhile() {
        for (int step = 0; step < 1_000; step++) {
            spacer.pass("a", 1);
        }
        assertThat(spacer.takeUsed()).isTrue();
        assertThat(spacer.admits("a")).isFalse();
        clock.elapsedMs += 3_000;
        assertThat(spacer.admits("a")).isTrue();
        assertThat(spacer.takeUsed()).isFalse();
    }

    private int passedIn(long durationMs) {
        int passed = 0;
        for (long endMs = clock.elapsedMs + durationMs; clock.elapsedMs < endMs; clock.elapsedMs += Leader.SWEEP_MS) {
            for (; spacer.admits("a") && passed < 1_000; passed++) {
                spacer.pass("a", Pacer.SMALL_STEP);
            }
        }
        return passed;
    }
}
