package dev.tidewater.core.plan;

/// The fastest that moves may go. Pacing uses a share of each limit.
///
/// @param workerSteps how many steps may be copying to one worker at a time
/// @param clusterSteps the same for all workers together
public record PaceLimits(long workerBytesPerSecond, long clusterBytesPerSecond, int workerSteps, int clusterSteps) {
    public static final PaceLimits DEFAULT = new PaceLimits(256L << 20, 8L << 30, 8, 512);
}
