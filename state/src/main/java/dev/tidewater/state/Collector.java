package dev.tidewater.state;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Deletes from the store what a lane no longer needs.
public final class Collector {
    private Collector() {}

    /// Deletes what [Retained] allows, and returns how many files that was. It blocks on the store.
    ///
    /// Each deletion is safe alone, so it may be stopped anywhere, and several may run at once.
    /// If a live manifest is corrupt or gone, it deletes nothing and throws [DamagedCheckpointException],
    /// since an owner may still be building on the files which that manifest named.
    public static int collect(CheckpointStore store, LaneId lane, Retained retained) throws IOException {
        String folder = StoreFile.folder(lane);
        Set<String> garbage = new LinkedHashSet<>();
        for (String name : store.list(folder)) {
            CheckpointId id = StoreFile.checkpointOf(name);
            if (id != null && isSettled(id, retained)) {
                garbage.add(name);
            }
        }
        for (Map.Entry<CheckpointId, BinSet> live : retained.live().entrySet()) {
            if (!garbage.isEmpty() && !live.getKey().equals(CheckpointId.ORIGIN)) {
                garbage.remove(StoreFile.manifestName(live.getKey()));
                Remote.readManifest(store, lane, live.getKey()).bins().entrySet().stream()
                        .filter(bin -> live.getValue().contains(bin.getKey()))
                        .flatMap(bin -> bin.getValue().places())
                        .map(StorePlace::file)
                        .distinct()
                        .forEach(file -> garbage.remove(file.name()));
            }
        }
        store.deleteAll(folder, List.copyOf(garbage));
        return garbage.size();
    }

    /// Whether the checkpoint can no longer be published after this prefix of the ledger.
    private static boolean isSettled(CheckpointId id, Retained retained) {
        Long published = retained.published().get(id.writer());
        return retained.evicted().contains(id.writer()) || (published != null && id.sequence() <= published);
    }
}
