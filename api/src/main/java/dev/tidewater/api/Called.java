package dev.tidewater.api;

/// A value, and what came of calling a [Service] with it.
///
/// @param askedMs the value's logical time. The result's own is that at which the outcome was logged, or later.
/// @param attempts how many were made by the worker whose outcome counts
public record Called<V, R>(V value, long askedMs, Outcome<R> outcome, int attempts) {
    /// How a call's last attempt has ended.
    public sealed interface Outcome<R> {}

    /// The client has returned this.
    public record Answered<R>(R answer) implements Outcome<R> {}

    /// The client has thrown, or has returned something that cannot be stored.
    public record Failed<R>(String reason) implements Outcome<R> {}

    /// The client has not returned in time. The service may have acted all the same.
    public record TimedOut<R>() implements Outcome<R> {}

    /// The answer, or `otherwise` after a failure or a time-out.
    public R answerOr(R otherwise) {
        return outcome instanceof Answered<R>(R answer) ? answer : otherwise;
    }
}
