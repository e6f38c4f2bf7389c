package dev.tidewater.broker;

import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// What a broker tells the others of itself.
///
/// @param clusterId null while its disk is empty
/// @param running whether it has been admitted, so that Kafka runs or is about to
/// @param lack see [Disk#lack]
/// @param metadata the end of its copy of Kafka's metadata log
/// @param stalledAt see [Stall#at]
/// @param election the latest epoch of the controllers' elections that it knows of
/// @param waived the brokers that an operator has told it to go on without
record Report(
        @Nullable String clusterId,
        boolean running,
        @Nullable String lack,
        LogEnd metadata,
        long stalledAt,
        int election,
        Set<Integer> waived) {
    static final String EMPTY = "is empty";

    private static final long LEVEL_MS = 5_000;
    /// What an idle cluster appends in that time.
    static final long LEVEL_RECORDS = 10;

    /// Earlier releases send no `lack`, `stalledAt` or `waived`.
    Report {
        lack = clusterId == null && lack == null ? EMPTY : lack;
        waived = Set.copyOf(Objects.requireNonNullElse(waived, Set.of()));
    }

    /// Whether the two disks were last written at about the same time. A working cluster appends to the metadata log
    /// twice a second, with the time of whoever leads.
    boolean isLevelWith(Report other) {
        return Math.abs(metadata.timeMs() - other.metadata.timeMs()) <= LEVEL_MS;
    }

    /// Whether the cluster went on for a while after this disk was last written. The times alone do not say, since a
    /// new leader's first record may follow a long stop.
    boolean stoppedBefore(Report latest) {
        boolean hasAllCommitted = latest.stalledAt > 0
                && metadata.batchEpoch() == latest.metadata.batchEpoch()
                && metadata.offset() >= latest.stalledAt;
        return !hasAllCommitted
                && !isLevelWith(latest)
                && Math.abs(latest.metadata.offset() - metadata.offset()) > LEVEL_RECORDS;
    }
}
