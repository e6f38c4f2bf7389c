package dev.tidewater.internal.guard;

/// Ends a call of job code that has gone past its [Limits].
public class LimitExceeded extends Error {
    final String why;

    LimitExceeded(String why) {
        super("the job's code was stopped, since " + why);
        this.why = why;
    }

    /// The limit is that of time or heap, so other inputs or the machine may be the cause.
    static final class Stuck extends LimitExceeded {
        Stuck(String why) {
            super(why);
        }
    }

    /// Stands for the outcome of a call in a process that [JobProcess#isTainted].
    static final class Tainted extends LimitExceeded {
        Tainted() {
            super("another call has been stopped in its process");
        }
    }
}
