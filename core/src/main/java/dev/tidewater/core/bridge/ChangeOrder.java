package dev.tidewater.core.bridge;

import dev.tidewater.core.model.JobSpec;
import dev.tidewater.internal.graph.ChangePlace;
import java.util.HashMap;
import java.util.Map;

/// Gives a keyed table's changes the places by which its joins keep each key's latest one, although producers' clocks
/// differ.
final class ChangeOrder {
    private final Map<Integer, Long> latestMs;
    private long placedFromMs;

    /// Takes an earlier ferry's [Progress#waitingMs].
    ChangeOrder(Map<Integer, Long> earlierMs) {
        this.latestMs = new HashMap<>(earlierMs);
    }

    /// Hears from when an older job's changes have places, or 0 if they all have.
    void onPlacedFrom(long timeMs) {
        placedFromMs = timeMs;
    }

    /// The place of a partition's next change, whose copy has the time `copyMs`.
    ChangePlace place(JobSpec spec, int partition, long offset, long copyMs) {
        // Changes from before a restore, or from an earlier release, may wait with no note of their times here. Each
        // key outwaits them from its own change on, so that the keys' timers do not all fall due together.
        long notedMs = Math.max(spec.startMs(), placedFromMs);
        long unnotedMs = notedMs > 0 && copyMs <= notedMs + BridgeClock.MOST_AHEAD_MS
                ? Math.max(notedMs, copyMs) + BridgeClock.MOST_AHEAD_MS
                : 0;
        long earlierMs = Math.max(unnotedMs, latestMs.getOrDefault(partition, 0L));
        latestMs.merge(partition, copyMs, Math::max);
        return new ChangePlace(partition, spec.restoredMs(), offset, earlierMs);
    }

    /// For each partition, the latest time of its copies.
    Map<Integer, Long> latestMs() {
        return latestMs;
    }
}
