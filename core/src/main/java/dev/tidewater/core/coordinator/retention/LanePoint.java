package dev.tidewater.core.coordinator.retention;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.logbook.PointId;
import dev.tidewater.core.state.CheckpointId;
import java.util.Map;

/// One lane's part of a restore point, for a sweep to spare and to check.
///
/// @param had what all lanes' sweeps have shown so far
/// @param wanted the most that this sweep should try to show
public record LanePoint(PointId id, Map<CheckpointId, BinSet> checkpoints, Proof had, Proof wanted) {}
