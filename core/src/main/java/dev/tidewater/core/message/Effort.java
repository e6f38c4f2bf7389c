package dev.tidewater.core.message;

/// Where a thread's time has gone since its last report. Times are in microseconds, and an item is an event or a timer.
/// The time between a share's turns, which goes to the log or to waiting for a core or a disk, counts with the shares.
///
/// @param eventsUs on the events of its own bins
/// @param backgroundUs on their timers and on later stages, which come in bursts that events can pass
/// @param items what those two have got done
/// @param events how many of those were events
/// @param standbyUs on the bins that it stands by for
/// @param deniedUs for how long it had work, or meant to wake, and did not run
/// @param oversleptUs the part of that in which it was not woken, and so was not waiting in the job's code
/// @param diskUs for how long it slept with work that waited for state
/// @param behindMs how much of their lanes its own bins in the sources lack at the end of the span
public record Effort(
        long spanUs,
        long eventsUs,
        long backgroundUs,
        long items,
        long events,
        long standbyUs,
        long standbyItems,
        long deniedUs,
        long oversleptUs,
        long diskUs,
        long behindMs) {
    public static final Effort NONE = new Effort(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    /// Stands for the report that a release before 0.7.0 does not make.
    public static final Effort UNKNOWN = new Effort(200_000, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
}
