package dev.tidewater.core.state;

/// Names one manifest within a lane. A writer's sequence numbers in a lane only rise.
public record CheckpointId(long writer, long sequence) {
    /// The empty checkpoint that every bin starts from. It has no manifest.
    public static final CheckpointId ORIGIN = new CheckpointId(-1, 0);
    /// The writer of a seed's checkpoints. No producer has a negative id.
    public static final long SEED_WRITER = -2;
}
