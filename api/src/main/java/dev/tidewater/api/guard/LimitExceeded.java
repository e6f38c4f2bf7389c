package dev.tidewater.api.guard;

/// Ends a call of job code that has gone past its [Limits].
public class LimitExceeded extends Error {
    /// Whether the call has gone on after an earlier stop.
    boolean isRepeated;

    LimitExceeded(String message) {
        super("the job's code was stopped, since " + message);
    }

    /// Begins each `catch` of a job's jar that a stop may reach. The first stop is caught as any error is, so that
    /// resources are closed.
    public static void passOn(Object caught) {
        if (caught instanceof LimitExceeded stop && stop.isRepeated) {
            throw stop;
        }
    }

    /// The call was filling the heap.
    static final class OfHeap extends LimitExceeded {
        OfHeap() {
            super("it was filling the heap");
        }
    }

    /// The call ran out of time while it may have been waiting for other threads.
    static final class OfWait extends LimitExceeded {
        OfWait(String why) {
            super(why);
        }
    }

    /// Stands for a call that hung in another process.
    static final class OfHang extends LimitExceeded {
        final String stack;

        OfHang(Hang hang) {
            super(hang.why());
            stack = hang.stack();
        }
    }
}
