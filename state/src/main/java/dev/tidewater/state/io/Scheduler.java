package dev.tidewater.state.io;

/// Runs background work. No task waits for another or sleeps, so a simulator may run them all on one thread.
public interface Scheduler {
    /// Kinds of work that must not queue behind each other.
    enum Pool {
        /// Short reads of the local disk, for which input is waiting.
        DISK_READ,
        /// Requests that the [StoreQueue] has let go. None waits for a thread.
        STORE,
        /// Writing changed cells to the local disk.
        FLUSH,
        /// Merging, and tidying the local disk.
        UPKEEP,
        /// What checkpoints and restores do between their requests.
        TRANSFER
    }

    /// Runs a task no sooner than `delayNs` from now, and never inside this call.
    void schedule(Pool pool, long delayNs, Runnable task);

    /// Lets running tasks end, and drops delayed ones.
    default void close() {}
}
