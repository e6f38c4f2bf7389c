package dev.tidewater.state.upkeep;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.Retained;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.Piece;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/// What a lane's folder holds, beside what its live checkpoints need of it. It costs one listing, and one read of
/// each live manifest.
final class LiveFiles {
    /// The parts of a pack that live bins need.
    static final class Pack {
        final StoreFile file;
        final Set<CheckpointId> neededBy = new LinkedHashSet<>();
        private final SortedMap<Integer, Piece> pieces = new TreeMap<>();

        private Pack(StoreFile file) {
            this.file = file;
        }

        /// In ascending order.
        List<Piece> pieces() {
            return List.copyOf(pieces.values());
        }
    }

    final LaneId lane;
    final Retained retained;
    final Set<String> listed;
    /// By name, as are the manifests.
    final Map<String, Pack> packs = new LinkedHashMap<>();

    final Set<String> soundManifests = new LinkedHashSet<>();
    /// The packs that only these name are unknown.
    final Map<CheckpointId, DamagedCheckpointException> damagedManifests = new LinkedHashMap<>();

    /// `retained` must be older than this call, or files that were written meanwhile would seem lost.
    LiveFiles(CheckpointStore store, LaneId lane, Retained retained) throws IOException {
        this.lane = lane;
        this.retained = retained;
        listed = new LinkedHashSet<>(store.list(StoreFile.folder(lane)));
        for (Map.Entry<CheckpointId, BinSet> live : retained.live().entrySet()) {
            try {
                if (!live.getKey().equals(CheckpointId.ORIGIN)) {
                    add(StoreClient.readManifest(store, lane, live.getKey()), live.getValue());
                }
            } catch (DamagedCheckpointException e) {
                damagedManifests.put(live.getKey(), e);
            }
        }
    }

    boolean isNeeded(String name) {
        return packs.containsKey(name) || soundManifests.contains(name);
    }

    private void add(Manifest manifest, BinSet bins) {
        soundManifests.add(StoreFile.manifestName(manifest.id()));
        manifest.bins().entrySet().stream()
                .filter(bin -> bins.contains(bin.getKey()))
                .flatMap(bin -> bin.getValue().pieces())
                .forEach(piece -> {
                    StoreFile file = piece.place().file();
                    Pack pack = packs.computeIfAbsent(file.name(), _ -> new Pack(file));
                    pack.neededBy.add(manifest.id());
                    pack.pieces.put(piece.place().offset(), piece);
                });
    }
}
