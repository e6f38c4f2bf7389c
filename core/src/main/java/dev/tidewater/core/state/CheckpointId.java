package dev.tidewater.core.state;

import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Stage;

/// Names one manifest within a lane. A writer's sequence numbers in a lane only rise.

public record CheckpointId(long writer, long sequence) {
    /// The empty checkpoint that the bins of a new job start from. It has no manifest.
    public static final CheckpointId ORIGIN = new CheckpointId(-1, 0);
    /// The writer of the checkpoints that a restore or a seed makes. No producer has a negative id.
    public static final long SEED_WRITER = -2;

    /// The checkpoint that a stage's bins start from.
    public static CheckpointId firstOf(JobSpec spec, Stage stage) {
        Restoration start = spec.restoration();
        return start == null || stage.isAdded() || stage.kind() == Stage.Kind.BRIDGE
                ? ORIGIN
                : new CheckpointId(SEED_WRITER, start.state().checkpoint());
    }

    /// Whether a file that this checkpoint names counts as having been in the store by an earlier one. One of a former
    /// owner always does.
    public boolean hadBy(CheckpointId earlier, CheckpointId writtenFor) {
        return writtenFor.writer != writer || (earlier.writer == writer && writtenFor.sequence <= earlier.sequence);
    }
}
