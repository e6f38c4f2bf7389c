package dev.tidewater.internal.guard;

/// A call of job code that has passed its limit of time or heap. Only a new process is rid of it, and of its locks,
/// its tasks and its half made changes.
///
/// @param why ends the sentence "The job's code was stopped, since"
/// @param stack one frame on each line
public record Hang(String why, String stack) {
    /// Part of `why`, before a thread's name. Ledgers store it, so the words must stay.
    static final String BEHIND_TASK = ", and may have waited for an earlier task of the job on the thread ";

    /// Whether the call hung beside one of the [EarlierTasks]. Only an operator may then skip its input.
    public static boolean mayBeHeldUp(String why) {
        return why.contains(BEHIND_TASK);
    }

    /// What its input counts as having failed with.
    public Failure failure() {
        return new Failure(Failure.Kind.STUCK, new LimitExceeded.Stuck(why));
    }
}
