package dev.tidewater.state.io;

/// Runs background work. No task waits for another or sleeps, so a simulator may run them all on one thread.
public interface Scheduler {
    /// Kinds of work that must not queue behind each other.
    enum Pool {
        /// Short reads of the local disk, for which input is waiting.
        DISK_READ,
        /// Short reads of the store, for which input is waiting.
        STORE_READ,
        /// Writing changed cells to the local disk.
        FLUSH,
        /// Merging, and tidying the local disk.
        UPKEEP,
        UPLOAD,
        DOWNLOAD
    }

    /// Runs a task no sooner than `delayNs` from now, and never inside this call.
    void schedule(Pool pool, long delayNs, Runnable task);

    /// Lets running tasks end, and drops delayed ones.
    default void close() {}
}
