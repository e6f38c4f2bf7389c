package dev.tidewater.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeartbeatEchoTest {
    @Test
    void itLastsWhileJobCodeIsUsingUpItsTimeAndNotForEver() {
        long longestNs = HeartbeatEcho.LONGEST.toNanos();
        HeartbeatEcho echo = new HeartbeatEcho(new byte[1], 0);
        echo.excuse(longestNs);
        assertThat(echo.dueAt(2 * longestNs - 1)).isPresent();
        assertThat(echo.dueAt(2 * longestNs)).isEmpty();
    }
}
