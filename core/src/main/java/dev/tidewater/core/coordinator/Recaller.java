package dev.tidewater.core.coordinator;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.retention.StoreHealth;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/// Offers the checkpoints of restore points to the bins whose current checkpoint is damaged.
final class Recaller {
    private final CoordinatorContext context;

    Recaller(CoordinatorContext context) {
        this.context = context;
    }

    void review(Lane lane) {
        StoreHealth store = context.store();
        if (store.isDamaged(lane.id()) && lane.isSettled()) {
            olderIn(lane.id()).forEach((older, bins) -> lane.recall(bins, older, id -> store.isDamaged(lane.id(), id)));
        }
    }

    private Map<Checkpoint, BinSet> olderIn(LaneId lane) {
        Map<Checkpoint, BinSet> older = new LinkedHashMap<>();
        context.points().startsIn(lane).forEach(start -> older.merge(start.current(), start.bins(), BinSet::union));
        context.store().reserves(lane).stream()
                .filter(reserve -> reserve.acceptedMs() == lastAcceptedMs())
                .flatMap(reserve -> reserve.parts().stream())
                .forEach(part -> older.merge(part.checkpoint(), part.bins(), BinSet::union));
        older.keySet().removeIf(checkpoint -> checkpoint.id().equals(CheckpointId.ORIGIN));
        return older;
    }

    private long lastAcceptedMs() {
        return context.ledger().state().acceptances().stream()
                .max(Comparator.comparingInt(Logbook.Accepted::number))
                .map(Logbook.Accepted::wallMs)
                .orElse(0L);
    }
}
