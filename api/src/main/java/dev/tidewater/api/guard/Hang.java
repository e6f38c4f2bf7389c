package dev.tidewater.api.guard;

/// A call of job code that no error can end. Only a new process is rid of it, and of the locks that it holds.
///
/// @param why ends the sentence "The job's code was stopped, since"
/// @param method the innermost one of the job
/// @param stack one frame on each line
/// @param isOwnDoing it used up its own time and swallowed every stop; a mere wait may be the machine's fault
public record Hang(String why, String method, String stack, boolean isOwnDoing) {
    /// What its input counts as having failed with.
    public Failure failure(Failure.Blame blame) {
        return new Failure(blame, new LimitExceeded.OfHang(this));
    }
}
