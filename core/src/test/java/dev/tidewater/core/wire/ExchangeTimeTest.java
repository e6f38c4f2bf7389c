package dev.tidewater.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.wire.Control.Frontier;
import dev.tidewater.core.wire.Control.TermFrontier;
import dev.tidewater.core.wire.Control.TimersDue;
import org.junit.jupiter.api.Test;

/// The engine, `verify` and the simulator all go by [ExchangeTime], so they could agree on a wrong value.
class ExchangeTimeTest {
    @Test
    void aFrontierLeavesItsOwnTimeUntouched() {
        assertUntouched(100, new Frontier(100));
        assertUntouched(100, new TermFrontier(100, 1), new TermFrontier(90, 2));
    }

    @Test
    void timersThatAreDueTouchTheirTimeForGood() {
        assertUntouched(101, new TimersDue(100, 1));
        assertUntouched(101, new TermFrontier(100, 1), new TimersDue(100, 1));
        assertUntouched(101, new TimersDue(100, 1), new TermFrontier(100, 1));
        assertUntouched(101, new TimersDue(100, 1), new TermFrontier(90, 2));
    }

    @Test
    void theyTouchNoLaterTime() {
        assertUntouched(101, new TimersDue(100, 1), new TermFrontier(101, 1));
        assertUntouched(100, new TermFrontier(100, 1), new TimersDue(99, 1));
    }

    @Test
    void aDeposedLeaderTouchesNothing() {
        assertUntouched(100, new TermFrontier(100, 2), new TimersDue(100, 1));
        assertUntouched(100, new TermFrontier(100, 2), new Frontier(200));
        assertUntouched(101, new TimersDue(100, 2), new TermFrontier(200, 1));
    }

    private static void assertUntouched(long fromMs, Control... controls) {
        ExchangeTime time = ExchangeTime.START;
        for (Control control : controls) {
            time = time.after(control);
        }
        assertThat(time.untouchedMs()).isEqualTo(fromMs);
    }
}
