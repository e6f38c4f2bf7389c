package dev.tidewater.core.worker.report;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.worker.lane.LaneWorker;
import java.util.HashMap;
import java.util.Map;

/// What a writer's bins have done in all the censuses since their figures were last sent. One second in three would not
/// do: a closing would be in some writers' figures, and not in others'.
final class WorkTotals {
    /// By bin.
    static final class OfLane {
        final long[] events;
        final long[] items;

        OfLane(int bins) {
            events = new long[bins];
            items = new long[bins];
        }
    }

    private final Map<LaneId, OfLane> lanes = new HashMap<>();
    private long allItems;

    OfLane of(LaneWorker lane) {
        return lanes.computeIfAbsent(lane.id, _ -> new OfLane(lane.stage.binsPerLane()));
    }

    void addItems(long items) {
        allItems += items;
    }

    /// Of followed bins too, since they take the thread's time as well.
    long allItems() {
        return allItems;
    }
}
