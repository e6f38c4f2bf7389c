package dev.tidewater.core.bridge;

import dev.tidewater.api.graph.ChangePlace;
import dev.tidewater.core.model.JobSpec;
import java.util.HashMap;
import java.util.Map;

/// Gives a keyed table's changes the places by which its joins keep each key's latest one, although producers' clocks
/// differ.
final class ChangeOrder {
    private final Map<Integer, Long> latestMs;

    /// Takes an earlier ferry's [Progress#waitingMs].
    ChangeOrder(Map<Integer, Long> earlierMs) {
        this.latestMs = new HashMap<>(earlierMs);
    }

    /// The place of a partition's next change, whose copy has the time `copyMs`.
    ChangePlace place(JobSpec spec, int partition, long offset, long copyMs) {
        // A savepoint holds the changes that were dated ahead, but not the ferry's note of them.
        long savedMs = spec.startMs() > 0 ? spec.startMs() + BridgeClock.MOST_AHEAD_MS : 0;
        long earlierMs = Math.max(savedMs, latestMs.getOrDefault(partition, 0L));
        latestMs.merge(partition, copyMs, Math::max);
        return new ChangePlace(partition, spec.restoredMs(), offset, earlierMs);
    }

    /// For each partition, the latest time of its copies.
    Map<Integer, Long> latestMs() {
        return latestMs;
    }
}
