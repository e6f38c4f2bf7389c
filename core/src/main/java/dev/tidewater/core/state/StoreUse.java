package dev.tidewater.core.state;

/// What a request to the checkpoint store is for. A process shares the store between these.
public enum StoreUse {
    /// Output waits for it: a cold cell, or a takeover's manifest, indexes and newest runs.
    AWAITED,
    /// The rest of a takeover's files. Until they are on the disk, cold cells come from the store.
    RECOVERY,
    /// A checkpoint's files.
    CHECKPOINT,
    /// The files of a bin that has an owner elsewhere, within its writer's rate.
    COPY,
    /// Rewriting a damaged file.
    REPAIR;

    /// What a process has asked for one use since it started.
    ///
    /// @param queuedUs how long those requests waited for their turns, together
    public record Totals(long requests, long bytes, long queuedUs) {}
}
