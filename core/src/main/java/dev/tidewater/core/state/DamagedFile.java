package dev.tidewater.core.state;

import dev.tidewater.core.model.LaneId;
import java.util.List;

/// A file that live checkpoints need, and that the store lacks or holds with wrong bytes.
///
/// @param name within the lane's folder
public record DamagedFile(LaneId lane, String name, List<CheckpointId> neededBy) {}
