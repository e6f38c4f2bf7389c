package dev.tidewater.api;

import java.time.Duration;

/// How long a state keeps a value that is not put again, in logical time. See [State#expiresAfter].
public record TimeToLive(State state, Duration duration) {
    /// A function with expiring state or timeouts may use timer tags from here upwards. Those take the rest.
    public static final long LEAST_TAG = -(1L << 62);

    public TimeToLive {
        if (state instanceof SortedMapState || state.equals(Timeouts.STATE)) {
            throw new IllegalArgumentException(
                    "state '" + state.name() + "' cannot have a time to live: remove its entries in a timer");
        }
        Durations.positiveMs("the time to live of state '" + state.name() + "'", duration);
    }
}
