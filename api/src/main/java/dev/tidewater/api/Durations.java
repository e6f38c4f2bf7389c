package dev.tidewater.api;

import java.time.Duration;

/// Checks the durations that a job gives to operators.
final class Durations {
    /// Keeps sums of a few durations and a time far from overflow.
    private static final Duration LONGEST = Duration.ofDays(365_000);

    private Durations() {}

    static long positiveMs(String what, Duration duration) {
        if (!duration.isPositive() || duration.toNanosPart() % 1_000_000 != 0 || duration.compareTo(LONGEST) > 0) {
            throw new IllegalArgumentException(
                    what + " is " + duration + ", but must be whole milliseconds, from 1 ms to 365,000 days");
        }
        return duration.toMillis();
    }
}
