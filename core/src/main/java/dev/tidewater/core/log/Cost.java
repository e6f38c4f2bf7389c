package dev.tidewater.core.log;

/// What using the log is paid for by. Brokers spend about as much on a small request as on a large one, and a lightly
/// loaded thread spends more on waking than on its records.
public enum Cost {
    /// A request that appends.
    APPEND,
    /// One partition's part of such a request. Each is replicated, and perhaps synced, by itself.
    BATCH,
    FETCH,
    /// For leaders, offsets, fences and the like.
    OTHER_REQUEST,
    /// A wait for the sockets.
    WAKE_UP
}
