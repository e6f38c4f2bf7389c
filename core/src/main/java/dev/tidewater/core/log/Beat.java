package dev.tidewater.core.log;

/// How often all writers of a cluster turn to the log and to the leader. Both are paid by the request, so a larger
/// cluster has a slower beat. It changes when results come, and never what they are. See `journal/beat.md`.
///
/// Beats fall on whole multiples of their length by the wall clock. Writers therefore append at about the same moment,
/// and their batches share the fetches of replicas and consumers.
public record Beat(long lengthMs) {
    /// All lengths divide a second, at whose end most windows close.
    public static Beat of(int writers) {
        return new Beat(writers < 16 ? 1 : writers < 32 ? 2 : writers < 256 ? 5 : writers < 768 ? 10 : 20);
    }

    /// The time between two of a writer's frontier reports.
    public long reportsMs() {
        return Math.max(5, 2 * lengthMs);
    }

    /// How much a writer may have the leader append to the exchanges for it. With 1,000 writers that comes to 12 MB a
    /// second in all. A beat of no length allows nothing.
    public long relayedBytesPerMs() {
        return lengthMs == 0 ? 0 : 256 / lengthMs;
    }

    /// How far it is from a time to the next multiple of a period, in any one unit. Whatever a clock shows, that is
    /// at most the period.
    public static long untilNext(long time, long period) {
        return period - Math.floorMod(time, period);
    }
}
