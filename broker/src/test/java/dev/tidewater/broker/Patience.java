package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Callable;

final class Patience {
    private static final Duration LIMIT = Duration.ofMinutes(2);

    private Patience() {}

    static void await(Callable<Boolean> condition) throws Exception {
        long deadlineNs = System.nanoTime() + LIMIT.toNanos();
        while (!holds(condition)) {
            assertThat(System.nanoTime() - deadlineNs).as("out of patience").isNegative();
            Thread.sleep(50);
        }
    }

    /// A broker on a loaded machine may be slow to answer.
    private static boolean holds(Callable<Boolean> condition) throws Exception {
        try {
            return condition.call();
        } catch (SocketTimeoutException _) {
            return false;
        }
    }
}
