package dev.tidewater.core.worker.reject;

import dev.tidewater.core.bin.Suspect;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/// The rejections that a lane's writer has proposed with no pause between them.
///
/// Different keys' decisions share a trip to the ledger, but one key's take a trip each. So once a key has had several,
/// the bins of the streak leave the others' cursor. They keep one in common, so that their keys still share trips.
final class DecisionStreak {
    private static final int MANY_OF_ONE_KEY = 8;
    private static final int MOST_KEYS = 10_000;

    private final long pauseMs;
    private final Map<Long, Integer> countsByKey = new HashMap<>();
    private final BitSet bins = new BitSet();
    private long lastMs = Long.MIN_VALUE / 2;

    /// @param pauseMs so long without a proposal ends a streak
    DecisionStreak(long pauseMs) {
        this.pauseMs = pauseMs;
    }

    /// Returns whether the suspect's key keeps its cursor waiting.
    boolean add(Suspect suspect, long nowMs) {
        if (nowMs - lastMs >= pauseMs || countsByKey.size() >= MOST_KEYS) {
            countsByKey.clear();
            bins.clear();
        }
        lastMs = nowMs;
        bins.set(suspect.bin);
        return countsByKey.merge(suspect.keyId, 1, Integer::sum) >= MANY_OF_ONE_KEY;
    }

    boolean includes(int bin) {
        return bins.get(bin);
    }
}
