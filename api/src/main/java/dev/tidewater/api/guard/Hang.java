package dev.tidewater.api.guard;

/// A call of job code that is given up. Only a new process is rid of it, and of its locks, its tasks and its half
/// made changes.
///
/// @param why ends the sentence "The job's code was stopped, since"
/// @param method the innermost one of the job
/// @param stack one frame on each line
/// @param isOwnDoing it used up its own time and swallowed every stop; a mere wait may be the machine's fault
/// @param isInPool it may have waited for other threads of its process, where another input's work was in its way
/// @param isCrowded another input's call was long under way too, or was stopped as it ran alone, and may have held it
/// up
public record Hang(String why, String method, String stack, boolean isOwnDoing, boolean isInPool, boolean isCrowded) {
    public Hang(String why, String method, String stack, boolean isOwnDoing) {
        this(why, method, stack, isOwnDoing, false, false);
    }

    /// What its input counts as having failed with.
    public Failure failure(Failure.Blame blame) {
        return new Failure(blame, new LimitExceeded.OfHang(this));
    }
}
