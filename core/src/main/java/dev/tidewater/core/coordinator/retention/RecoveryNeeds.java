package dev.tidewater.core.coordinator.retention;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import java.util.List;
import java.util.Map;

/// What one prefix of a lane's ledger needs: checkpoints, and the input from the oldest of them on.
///
/// @param points the lane's parts of the restore points, oldest first
/// @param recalled those that bins may build on, though their points may be gone
public record RecoveryNeeds(
        Retained checkpoints, long inputFrom, List<LanePoint> points, Map<CheckpointId, BinSet> recalled) {}
