package dev.tidewater.core.ledger;

/// How a bin has fared in the last step that was committed for it.
///
/// @param generation of the tenure that the step gave to its destination
/// @param agreedMs if released, the time that the handoff record set, or 0 if none arrived in time
/// @param cutMs where that tenure began, or 0 if it has not
public record Transfer(Cause cause, int generation, Fate fate, long agreedMs, long cutMs) {
    /// A step, by its plan and its index there.
    ///
    /// @param startedMs the wall-clock time at which its destination was told to follow
    public record Cause(long plan, int step, long startedMs) {}

    /// What has become of the destination's tenure.
    public enum Fate {
        /// It has yet to begin.
        AWAITED,
        /// It began where the owner released the bin.
        RELEASED,
        /// It began with no release, since the owner was fenced.
        TAKEN_OVER,
        /// The destination was fenced before it began.
        LOST
    }
}
