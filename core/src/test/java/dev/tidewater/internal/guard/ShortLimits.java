package dev.tidewater.internal.guard;

import java.time.Duration;

/// Spares tests outside this package the wait for the usual limit.
public final class ShortLimits {
    private ShortLimits() {}

    public static void applyToThisThread() {
        Limits usual = Limits.USUAL;
        Guard.ofThisThread().limits =
                new Limits(Duration.ofSeconds(1), usual.stackBytes(), usual.heapShare(), usual.effectBytes());
    }
}
