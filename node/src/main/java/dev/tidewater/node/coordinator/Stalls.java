package dev.tidewater.node.coordinator;

import dev.tidewater.core.log.Partition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/// Times how long the readers of partitions get no further, although there is more to read.
final class Stalls {
    /// When a partition was first seen with more to read from an offset on.
    private record Wait(long offset, long sinceNs) {}

    private final Map<Partition, Wait> waits = new HashMap<>();

    long stalledMs(Partition partition, long offset, boolean hasMore) {
        long nowNs = System.nanoTime();
        Wait wait = waits.compute(
                partition,
                (_, old) -> !hasMore ? null : old != null && old.offset() == offset ? old : new Wait(offset, nowNs));
        return wait == null ? 0 : Duration.ofNanos(nowNs - wait.sinceNs()).toMillis();
    }
}
