package dev.tidewater.api.guard;

/// Ends a call of job code that has gone past its [Limits].
public class LimitExceeded extends Error {
    LimitExceeded(String message) {
        super("the job's code was stopped, since " + message);
    }

    /// The call was filling the heap.
    static final class OfHeap extends LimitExceeded {
        OfHeap() {
            super("it was filling the heap");
        }
    }
}
