package dev.tidewater.state.disk;

import dev.tidewater.core.model.LaneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// When each lane's folder in the store was last known to be whole.
final class WholeLanes {
    private long allMs = Long.MIN_VALUE / 2;
    private long othersMs = allMs;
    /// The lanes that were not whole at [#othersMs].
    private final Map<LaneId, Long> behindMs = new HashMap<>();

    void onWhole(long timeMs, List<LaneId> except) {
        allMs = except.isEmpty() ? Math.max(allMs, timeMs) : allMs;
        if (timeMs >= othersMs) {
            behindMs.keySet().retainAll(Set.copyOf(except));
            except.forEach(lane -> behindMs.putIfAbsent(lane, othersMs));
            othersMs = timeMs;
        }
    }

    /// @param lane null for what may be any lane's
    long wholeMs(@Nullable LaneId lane) {
        return lane == null ? allMs : Math.max(allMs, behindMs.getOrDefault(lane, othersMs));
    }
}
