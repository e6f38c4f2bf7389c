package dev.tidewater.core.bridge;

import dev.tidewater.api.graph.Bridging;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/// Keeps each key's changes to a keyed table in the order of their offsets, although producers' clocks differ.
///
/// It remembers the times of the copies that still wait. For those that it has had to forget, or that an earlier ferry
/// made, it knows only each partition's latest time, and any key's change may then wait for that.
final class ChangeOrder {
    private static final int MOST_KEYS = 50_000;

    private record Key(int partition, int hash) {}

    /// The one that changed last comes last.
    private final SequencedMap<Key, Long> waitingMs = new LinkedHashMap<>();

    private final Map<Integer, Long> forgottenMs;
    private final Map<Integer, Long> latestMs;

    /// Takes an earlier ferry's [Progress#waitingMs].
    ChangeOrder(Map<Integer, Long> earlierMs) {
        this.forgottenMs = new HashMap<>(earlierMs);
        this.latestMs = new HashMap<>(earlierMs);
    }

    /// The time of the copy of a partition's next change.
    ///
    /// @param ownMs the time that its timestamp gives it, or 0 if that is of no use
    /// @param passedMs the time that the lanes have reached
    long date(int partition, int keyHash, long ownMs, long passedMs, long presentMs) {
        Key key = new Key(partition, keyHash);
        long timeMs = Bridging.Table.timeAfter(forgottenMs.getOrDefault(partition, 0L), ownMs, passedMs);
        timeMs = Bridging.Table.timeAfter(waitingMs.getOrDefault(key, 0L), timeMs, passedMs);
        waitingMs.putLast(key, timeMs);
        note(latestMs, partition, timeMs, presentMs);
        while (!waitingMs.isEmpty()
                && (waitingMs.size() > MOST_KEYS || waitingMs.firstEntry().getValue() <= passedMs)) {
            Map.Entry<Key, Long> oldest = waitingMs.pollFirstEntry();
            note(forgottenMs, oldest.getKey().partition(), oldest.getValue(), presentMs);
        }
        return timeMs;
    }

    /// A change that is meant for the future would hide all others.
    private static void note(Map<Integer, Long> byPartition, int partition, long timeMs, long presentMs) {
        if (timeMs <= presentMs + Bridging.Table.MOST_STEP_BACK_MS) {
            byPartition.merge(partition, timeMs, Math::max);
        }
    }

    /// For each partition, the latest time of its copies.
    Map<Integer, Long> latestMs() {
        return latestMs;
    }
}
