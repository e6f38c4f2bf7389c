package dev.tidewater.sim.log;

import dev.tidewater.core.log.Landmark;
import java.util.NavigableMap;
import java.util.TreeMap;

/// What tells a partition's offsets from those of the same number that it has lost. It has no leader epochs, which is
/// as if every loss reused them.
final class Lineage {
    /// From each offset on, the time of appending.
    private final NavigableMap<Long, Long> stampsMs = new TreeMap<>();
    /// From each offset on, how many losses came before. It stands for a checksum.
    private final NavigableMap<Long, Long> lives = new TreeMap<>();

    private long losses;

    Lineage() {
        stampsMs.put(0L, 0L);
        lives.put(0L, 0L);
    }

    void onAppend(long offset, long timestampMs) {
        if (stampsMs.lastEntry().getValue() != timestampMs) {
            stampsMs.put(offset, timestampMs);
        }
    }

    void goBackTo(long offset) {
        stampsMs.tailMap(offset, false).clear();
        lives.tailMap(offset, false).clear();
        lives.put(offset, ++losses);
    }

    Landmark at(long offset) {
        return new Landmark(
                offset,
                Landmark.UNKNOWN,
                stampsMs.floorEntry(offset).getValue(),
                lives.floorEntry(offset).getValue(),
                true);
    }
}
