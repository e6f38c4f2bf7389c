package dev.tidewater.core.coordinator.view;

import java.util.List;

/// How far an erasure has come, and which stored copies of its keys' state are left.
///
/// @param version the job's version that carries it out
/// @param timeMs the logical time that was asked for
/// @param lanesPending how many lanes have no checkpoint yet from after it
/// @param lanesWithCopies how many lanes still have checkpoints whose files may hold some of that state
/// @param restorePoints how many restore points may
/// @param pointsGoneByMs when those will be gone, with any of a former layout, if the job keeps running. While lanes
///     have copies it is an estimate, and it is 0 once none is left.
/// @param savepoints the URLs of those from before it that the job knows of
public record ErasureView(
        int version,
        long timeMs,
        int lanesPending,
        int lanesWithCopies,
        int restorePoints,
        long pointsGoneByMs,
        List<String> savepoints) {

    /// Whether no checkpoint or restore point has any of the state.
    public boolean isOutOfStore() {
        return lanesWithCopies == 0 && pointsGoneByMs == 0;
    }
}
