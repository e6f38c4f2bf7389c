package dev.tidewater.api.guard;

/// A call of job code that no error can end. Only a new process is rid of it, and of the locks that it holds.
///
/// @param why ends the sentence "The job's code was stopped, since"
/// @param method the innermost one of the job
/// @param stack one frame on each line
/// @param isOwnDoing it used up its own time and swallowed every stop; a mere wait may be the machine's fault
/// @param isInPool it may have waited for other threads of its process, where another input's work was in its way
public record Hang(String why, String method, String stack, boolean isOwnDoing, boolean isInPool) {
    public Hang(String why, String method, String stack, boolean isOwnDoing) {
        this(why, method, stack, isOwnDoing, false);
    }

    /// What its input counts as having failed with.
    public Failure failure(Failure.Blame blame) {
        return new Failure(blame, new LimitExceeded.OfHang(this));
    }
}
