package dev.tidewater.core.coordinator.retention;

import dev.tidewater.core.log.Partition;
import java.util.Map;
import java.util.Set;

/// What a resized job has to keep so that it can go back to the restore points of its former layouts.
///
/// @param layouts their incarnations
/// @param offsets the first that those points need, in the sources' lanes and the sinks
/// @param fromMs the earliest time that a replay from them has
/// @param lanes the fewest that any of the layouts has, or 0 if there is none
public record FormerNeeds(Set<Integer> layouts, Map<Partition, Long> offsets, long fromMs, int lanes) {
    public static final FormerNeeds NONE = new FormerNeeds(Set.of(), Map.of(), Long.MAX_VALUE, 0);

    /// A partition that a resize has added is kept whole. If that resize is undone, the next reads it from its start.
    public long firstIn(Partition partition) {
        return layouts.isEmpty() ? Long.MAX_VALUE : offsets.getOrDefault(partition, 0L);
    }
}
