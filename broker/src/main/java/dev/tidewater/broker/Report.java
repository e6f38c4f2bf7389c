package dev.tidewater.broker;

import org.jspecify.annotations.Nullable;

/// What a broker tells the others of itself.
///
/// @param clusterId null while its disk is empty
/// @param running whether it has been admitted, so that Kafka runs or is about to
/// @param trusted see [Disk#isTrusted]
/// @param metadata the end of its copy of Kafka's metadata log
/// @param election the latest epoch of the controllers' elections that it knows of
record Report(@Nullable String clusterId, boolean running, boolean trusted, LogEnd metadata, int election) {
    private static final long LEVEL_MS = 5_000;

    /// Whether the two disks were last written at about the same time. A working cluster appends to the metadata log
    /// twice a second, with the time of whoever leads.
    boolean isLevelWith(Report other) {
        return Math.abs(metadata.timeMs() - other.metadata.timeMs()) <= LEVEL_MS;
    }
}
