package dev.tidewater.api;

import java.time.Duration;

/// How far behind logical time a value's own time may be. That tells when a total can be forgotten.
record Horizon(long latenessMs) {
    /// To hold a value for years, because its sender's clock is wrong, would be to lose it.
    static final long MAX_EARLY_MS = Duration.ofDays(1).toMillis();

    Horizon(Duration lateness) {
        this(Durations.positiveMs("the allowed lateness", lateness));
    }

    boolean admits(long ownMs, long nowMs) {
        return ownMs >= nowMs - latenessMs && ownMs <= nowMs + MAX_EARLY_MS;
    }

    /// The first logical time at which no value from before `endMs` is admitted.
    long passesMs(long endMs) {
        return endMs + latenessMs;
    }
}
