package dev.tidewater.core.plan;

/// The fastest that moves may go. Pacing uses a share of each limit.
///
/// @param workerSteps how many steps may be copying to one worker at a time
/// @param clusterSteps the same for all workers together
/// @param cheapBytes with less state than this on absent workers, it is copied elsewhere and nobody waits for them
public record PaceLimits(
        long workerBytesPerSecond, long clusterBytesPerSecond, int workerSteps, int clusterSteps, long cheapBytes) {
    public static final PaceLimits DEFAULT = new PaceLimits(256L << 20, 8L << 30, 8, 512);

    /// What a worker copies in half a second is cheap.
    public PaceLimits(long workerBytesPerSecond, long clusterBytesPerSecond, int workerSteps, int clusterSteps) {
        this(workerBytesPerSecond, clusterBytesPerSecond, workerSteps, clusterSteps, workerBytesPerSecond / 2);
    }
}
