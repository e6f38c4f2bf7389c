package dev.tidewater.api;

import java.time.Duration;

/// How long a state keeps a value that is not put again, in logical time. See [State#expiresAfter].
public record TimeToLive(State state, Duration duration) {
    /// A function with expiring state, timeouts or deletable timers may use tags from here upwards.
    public static final long LEAST_TAG = -(1L << 62);

    public TimeToLive {
        if (state.equals(Timeouts.STATE) || state.equals(Timers.DELETABLE)) {
            throw new IllegalArgumentException(
                    "state '" + state.name() + "' cannot have a time to live: its timers remove its entries");
        }
        Durations.positiveMs("the time to live of state '" + state.name() + "'", duration);
    }
}
