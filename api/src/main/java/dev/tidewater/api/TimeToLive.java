package dev.tidewater.api;

import java.time.Duration;

/// How long a state keeps a value that is not put again, in logical time. See [State#expiresAfter].
public record TimeToLive(State state, Duration duration) {
    /// A function with expiring state may use timer tags from here upwards. Expiry takes the rest.
    public static final long LEAST_TAG = -(1L << 62);

    public TimeToLive {
        Durations.positiveMs("the time to live of state '" + state.name() + "'", duration);
    }
}
