package dev.tidewater.node;

import dev.tidewater.node.config.UserError;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.BooleanSupplier;

/// Polling, for commands that wait on other processes.
public final class Waits {
    public static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();

    private Waits() {}

    /// Returns whether the condition came true in time.
    public static boolean until(Duration limit, Duration interval, BooleanSupplier condition) {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (Duration.ofNanos(System.nanoTime() - startNs).compareTo(limit) > 0) {
                return false;
            }
            sleep(interval);
        }
        return true;
    }

    /// Throws as [#sleep] does, if the thread has been interrupted.
    public static void heedInterrupt() {
        if (Thread.currentThread().isInterrupted()) {
            throw new UserError("Interrupted.");
        }
    }

    public static void sleep(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UserError("Interrupted.", e);
        }
    }
}
