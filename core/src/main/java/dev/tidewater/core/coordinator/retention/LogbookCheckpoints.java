package dev.tidewater.core.coordinator.retention;

import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The checkpoints that the logbook's pages name. A ledger may go back to before all that it needs now, so these are
/// kept too, with their input.
public final class LogbookCheckpoints {
    private final Map<LaneId, Footing> durable = new HashMap<>();
    private final Map<LaneId, Footing> writing = new HashMap<>();

    public void onWriting(LaneId lane, Footing footing) {
        writing.put(lane, footing);
    }

    public void onDurable(LaneId lane, Footing footing) {
        writing.remove(lane);
        durable.put(lane, footing);
    }

    boolean knows(LaneId lane) {
        return durable.containsKey(lane);
    }

    /// Nothing of the lane is to be deleted until it has a new page.
    public void forget(LaneId lane) {
        durable.remove(lane);
    }

    /// Adds what the lane's page needs to what its ledger does, or returns null if that is not known.
    public @Nullable RecoveryNeeds widen(LaneId lane, RecoveryNeeds needed) {
        if (!knows(lane)) {
            return null;
        }
        Retained retained = needed.checkpoints();
        Map<CheckpointId, BinSet> live = new LinkedHashMap<>(retained.live());
        long inputFrom = needed.inputFrom();
        for (Footing.Start start : starts(lane)) {
            for (Checkpoint checkpoint : List.of(start.current(), start.previous())) {
                live.merge(checkpoint.id(), start.bins(), BinSet::union);
                inputFrom = Math.min(inputFrom, checkpoint.offset());
            }
        }
        live.remove(CheckpointId.ORIGIN);
        return new RecoveryNeeds(
                new Retained(live, retained.published(), retained.evicted()), inputFrom, needed.nextReserve());
    }

    private List<Footing.Start> starts(LaneId lane) {
        return Stream.of(durable, writing)
                .flatMap(pages -> Stream.ofNullable(pages.get(lane)))
                .flatMap(footing -> footing.starts().stream())
                .toList();
    }
}
