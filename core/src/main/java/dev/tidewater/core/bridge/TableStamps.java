package dev.tidewater.core.bridge;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.SourceOrder;
import java.util.List;
import java.util.Map;

/// Gives the records of a keyed table's partition, and early ones of a restored job, the timestamps that they count by.
/// Any other bridged record keeps its own.
public final class TableStamps {
    private final long loadedBefore;
    private final long earlyBefore;
    private final long firstMs;

    public TableStamps(JobSpec spec, Partition partition) {
        this.loadedBefore = offsetOf(spec.loadedBefore(), partition);
        this.earlyBefore = spec.loadedBefore().containsKey(partition.topic())
                ? Long.MAX_VALUE
                : offsetOf(spec.beginning().earlyBefore(), partition);
        this.firstMs = firstMs(spec, partition.topic());
    }

    /// The first time that none of the lanes which bridge a topic had reached when the job began.
    public static long firstMs(JobSpec spec, String topic) {
        return Math.max(Math.max(spec.startMs(topic), spec.beginning().reachedMs(topic, 0, 1)), SourceOrder.FIRST_MS)
                + 1;
    }

    private static long offsetOf(Map<String, List<Long>> offsets, Partition partition) {
        List<Long> own = offsets.getOrDefault(partition.topic(), List.of());
        return partition.index() < own.size() ? own.get(partition.index()) : 0;
    }

    /// The rows before this offset are loaded first.
    long loadedBefore() {
        return loadedBefore;
    }

    long firstMs() {
        return firstMs;
    }

    /// The rows that are loaded first all get the job's first millisecond. No later record comes before them.
    public long of(long offset, long stampMs, long delayMs) {
        if (offset < loadedBefore) {
            return firstMs;
        }
        long ownMs = stampMs > SourceOrder.FIRST_MS ? stampMs + delayMs : stampMs;
        return offset < earlyBefore ? Math.max(firstMs, ownMs) : ownMs;
    }
}
