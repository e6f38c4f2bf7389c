package dev.tidewater.tools.verify;

import java.util.NavigableMap;
import java.util.TreeMap;

/// A lane's own time at each restore point that it has gone back to. Its records before such a point are intact.
final class PointTimes {
    private final Rollbacks rollbacks;
    private final NavigableMap<Long, Long> byOffset = new TreeMap<>();

    PointTimes(Rollbacks rollbacks) {
        this.rollbacks = rollbacks;
        rollbacks.rewinds().rollbacks().forEach(each -> byOffset.put(rollbacks.remadeFrom(each.generation()), 0L));
        byOffset.remove(Long.MAX_VALUE);
    }

    /// Notes the lane's time after a record that counts.
    void onRecord(long offset, long timeMs) {
        if (!byOffset.isEmpty()) {
            byOffset.tailMap(offset, false).replaceAll((_, _) -> timeMs);
        }
    }

    /// Whether the lane has gone back over a time since a generation's tenure.
    boolean wentBackOver(long timeMs, int generation) {
        Long pointMs = byOffset.get(rollbacks.remadeFrom(generation));
        return pointMs != null && timeMs >= pointMs;
    }
}
