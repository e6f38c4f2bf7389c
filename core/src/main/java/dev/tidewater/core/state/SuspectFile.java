package dev.tidewater.core.state;

import dev.tidewater.core.model.LaneId;

/// A file of the store that the leader should look at now, since a worker has failed to read it or has rewritten it.
///
/// @param name within the lane's folder
public record SuspectFile(LaneId lane, String name) {
    /// No file: it asks for a round of sweeps, since the worker keeps spare files until the store has been found whole.
    public static final SuspectFile ALL = new SuspectFile(new LaneId(0, 0), "");

    /// No file: it says that the store has refused one for want of room.
    public static final SuspectFile NO_ROOM = new SuspectFile(new LaneId(0, 0), "no room");
}
