package dev.tidewater.core.plan;

import dev.tidewater.core.model.LaneId;
import java.util.List;

/// A bin, as the planner sees it.
///
/// @param host the index of the [Host] that it is on, or is already moving to
/// @param cpu the share of a usual writer's time that it takes
/// @param standbys the other hosts that have it already, so that it can go there with nothing to copy
public record BinLoad(LaneId lane, int bin, int host, double cpu, long bytes, Freedom freedom, List<Integer> standbys) {
    /// Whether a plan may move a bin.
    public enum Freedom {
        FREE,
        FIXED,
        MUST_MOVE
    }
}
