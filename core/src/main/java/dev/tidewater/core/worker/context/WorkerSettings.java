package dev.tidewater.core.worker.context;

import dev.tidewater.core.message.WorkerMessage.Heartbeat;

/// A writer's timing and limits.
///
/// @param heldBytes the most output that its followed bins keep, together
/// @param backlogBytes the unacknowledged output that its lanes share out, beyond which their input waits
/// @param agendaBytes the heap that its bins share for timers, open windows and buffered records
/// @param handoffBoundMs how long past its time a handoff may take before the owner releases where it stands
/// @param sliceItems how many events and timers one cursor handles before others get their turn
/// @param pinCheckpoints by how many rare checkpoints a standby's pin may fall behind
public record WorkerSettings(
        long heartbeatMs,
        long checkpointMs,
        long heldBytes,
        long backlogBytes,
        int agendaBytes,
        long handoffBoundMs,
        int sliceItems,
        int pinCheckpoints) {
    public static final WorkerSettings DEFAULT =
            new WorkerSettings(Heartbeat.USUAL_INTERVAL_MS, 5_000, 32 << 20, 32 << 20, 64 << 20, 1_000, 512, 20);

    /// What takes the place of [#sliceItems] in a backlog. Limits on memory are checked between turns, and a usual
    /// slice may write a MiB.
    public int backlogItems() {
        return sliceItems * Math.clamp(backlogBytes >> 20, 1, 64);
    }

    /// The time between the checkpoints of a bin that has a warm standby. The loss of both copies replays as
    /// much. See `journal/both-copies.md`.
    public long rareCheckpointMs() {
        return 12 * checkpointMs;
    }

    /// How far a standby's pin may fall behind the current checkpoint.
    public long pinMs() {
        return pinCheckpoints * rareCheckpointMs();
    }

    /// The least time between two marks of a lane's bins.
    public long markMs() {
        return Math.clamp(checkpointMs / 5, 1, 1_000);
    }
}
