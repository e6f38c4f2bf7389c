package dev.tidewater.core.savepoint;

import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.state.CheckpointId;
/// A lane of a job that is down, once all of its records have been replayed.
///
/// @param checkpoint holds all of its bins as they are there
/// @param timeMs the first that it has not touched
/// @param dueMs that of its first timer or waiting record, or [Long#MAX_VALUE]
/// @param version the number of the newest that it has begun
/// @param hasSentAll whether the job had sent all that those records cause

public record LaneEnd(CheckpointId checkpoint, long offset, long timeMs, long dueMs, int version, boolean hasSentAll) {
    public static final LaneEnd UNREACHED = new LaneEnd(CheckpointId.ORIGIN, 0, 0, 0, JobVersion.FIRST, false);
}
