package dev.tidewater.core.state;

import dev.tidewater.core.model.LaneId;

/// A file of the store that the leader should look at now, since a worker has failed to read it or has rewritten it.
///
/// @param name within the lane's folder
public record SuspectFile(LaneId lane, String name) {}
