package dev.tidewater.internal.graph;

/// What a job has declared about calls to a [dev.tidewater.api.Service].
public record CallLimits(long timeoutMs, int inFlight, int retries, long firstPauseMs) {
    private static final int MOST_IN_FLIGHT = 10_000;

    private static final int MOST_DOUBLINGS = 5;

    public CallLimits {
        if (inFlight < 1 || inFlight > MOST_IN_FLIGHT) {
            throw new IllegalArgumentException("a service may have from 1 to 10,000 calls in flight, not " + inFlight);
        }
        if (retries < 0) {
            throw new IllegalArgumentException("a service cannot have " + retries + " retries");
        }
    }

    /// The wait for the next attempt after so many.
    public long pauseMsAfter(int attempts) {
        return firstPauseMs << Math.min(attempts - 1, MOST_DOUBLINGS);
    }
}
