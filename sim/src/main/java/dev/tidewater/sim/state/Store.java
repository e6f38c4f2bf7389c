package dev.tidewater.sim.state;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.retention.LanePoint;
import dev.tidewater.core.coordinator.retention.RecoveryNeeds;
import dev.tidewater.core.coordinator.retention.Swept;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.state.StoreFindings;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/// The checkpoint store, under either a model of keyed state or the real thing.
public interface Store {
    Drive newDrive(Machine machine);

    /// Whether what a checkpoint needs for a bin was written and has not been deleted.
    boolean holds(LaneId lane, CheckpointId id, int bin);

    /// Deletes all that [Retained] allows to be deleted, and checks the rest.
    StoreFindings sweep(LaneId lane, Retained retained, Set<String> suspects);

    /// The same, but it spares the restore points too. A model takes their files to be sound.
    default Swept sweep(LaneId lane, RecoveryNeeds needed, Set<String> suspects) {
        Retained retained = needed.checkpoints();
        Map<CheckpointId, BinSet> spared = new LinkedHashMap<>(retained.live());
        needed.points()
                .forEach(point -> point.checkpoints().forEach((id, bins) -> spared.merge(id, bins, BinSet::union)));
        return new Swept(
                sweep(lane, new Retained(spared, retained.published(), retained.evicted()), suspects),
                needed.points().stream().collect(Collectors.toMap(LanePoint::id, LanePoint::wanted)),
                List.of());
    }

    /// Only a store with real files can tell.
    default boolean hasFiles(LaneId lane, Map<CheckpointId, BinSet> checkpoints) {
        return true;
    }

    /// Copies bins of a checkpoint to a savepoint.
    Share export(Exporter.Task task, CheckpointStore target) throws IOException;

    void corruptManifest(LaneId lane, CheckpointId id);

    /// Corrupts the files that were written for a checkpoint, unless a later one builds on them or another worker has
    /// a copy to build on. It is for damage of which no copy may be left.
    void corruptFiles(LaneId lane, CheckpointId id);
}
