package dev.tidewater.core.coordinator.retention;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Footing;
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

    private @Nullable List<List<Footing>> sealing;

    /// Names the footings of a restore point that is being taken, by stage and then by lane, or says that none is.
    public void onSealing(@Nullable List<List<Footing>> footings) {
        sealing = footings;
    }

    public void onWriting(LaneId lane, Footing footing) {
        writing.put(lane, footing);
    }

    public void onDurable(LaneId lane, Footing footing) {
        writing.remove(lane);
        durable.put(lane, footing);
    }

    public boolean knows(LaneId lane) {
        return durable.containsKey(lane);
    }

    /// Nothing of the lane is to be deleted until it has a new page.
    public void forget(LaneId lane) {
        durable.remove(lane);
    }

    /// Adds what the lane's page needs to what its ledger does.
    public RecoveryNeeds widen(LaneId lane, RecoveryNeeds needed) {
        Retained retained = needed.checkpoints();
        Map<CheckpointId, BinSet> live = new LinkedHashMap<>(retained.live());
        long inputFrom = needed.inputFrom();
        for (Footing.Start start : starts(lane)) {
            for (Checkpoint checkpoint : List.of(start.current(), start.previous())) {
                live.merge(checkpoint.id(), start.bins(), BinSet::union);
                inputFrom = Math.min(inputFrom, checkpoint.firstRead());
            }
        }
        live.remove(CheckpointId.ORIGIN);
        return new RecoveryNeeds(
                new Retained(live, retained.published(), retained.evicted()),
                inputFrom,
                needed.points(),
                needed.recalled());
    }

    private List<Footing.Start> starts(LaneId lane) {
        return Stream.concat(
                        Stream.of(durable, writing).flatMap(pages -> Stream.ofNullable(pages.get(lane))),
                        Stream.ofNullable(sealing)
                                .map(all -> all.get(lane.stage()).get(lane.index())))
                .flatMap(footing -> footing.starts().stream())
                .toList();
    }
}
