package dev.tidewater.core.ledger;

import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.state.CheckpointId;
import java.util.List;

/// A published checkpoint. All output caused by the lane's records before `offset` is acknowledged.
///
/// @param offset the first record of the lane that it does not reflect
/// @param timeMs the lane's time at that offset
/// @param sinkOffsets for each of the lane's sinks, an offset no later than its bins' next output
/// @param versions the upgrade in force at that time and those that are to follow it, with this lane's times
public record Checkpoint(
        CheckpointId id, long offset, long timeMs, List<Long> sinkOffsets, List<JobVersion> versions) {}
