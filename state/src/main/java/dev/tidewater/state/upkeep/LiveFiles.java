package dev.tidewater.state.upkeep;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.Retained;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.Piece;
import dev.tidewater.state.format.Shard;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// What a lane's folder holds, beside what its live checkpoints need of it. It costs one listing, and one read of
/// each live manifest.
final class LiveFiles {
    /// The parts of a pack that live bins need.
    static final class Pack {
        final StoreFile file;
        final Set<CheckpointId> neededBy = new LinkedHashSet<>();

        /// With repeats and in no order, since a sweep reads few of the packs.
        private final List<Piece> pieces = new ArrayList<>();

        private Pack(StoreFile file) {
            this.file = file;
        }

        /// In ascending order.
        List<Piece> pieces() {
            return pieces.stream()
                    .distinct()
                    .sorted(Comparator.comparingInt(piece -> piece.place().offset()))
                    .toList();
        }
    }

    /// About what a name takes in a listing of S3, and a piece in a manifest.
    private static final int NAME_BYTES = 250;

    private static final int PIECE_BYTES = 35;

    final LaneId lane;
    final Retained retained;
    final Set<String> listed;
    /// By name, as are the manifests.
    final Map<String, Pack> packs = new LinkedHashMap<>();

    final Set<String> soundManifests = new LinkedHashSet<>();
    /// The packs that only these name are unknown.
    final Map<CheckpointId, DamagedCheckpointException> damagedManifests = new LinkedHashMap<>();

    private long pieces;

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

    /// About how much it has taken to find them.
    long bytesRead() {
        return (long) listed.size() * NAME_BYTES + pieces * PIECE_BYTES;
    }

    boolean isNeeded(String name) {
        return packs.containsKey(name) || soundManifests.contains(name);
    }

    private void add(Manifest manifest, BinSet bins) {
        soundManifests.add(StoreFile.manifestName(manifest.id()));
        Map<StoreFile, Pack> named = new HashMap<>();
        manifest.bins().forEach((bin, entry) -> {
            for (Shard<Manifest.StoredRun> shard : entry.shards()) {
                pieces += shard.runs().size();
            }
            if (bins.contains(bin)) {
                entry.pieces()
                        .forEach(piece -> named.computeIfAbsent(piece.place().file(), this::packOf)
                                .pieces
                                .add(piece));
            }
        });
        named.values().forEach(pack -> pack.neededBy.add(manifest.id()));
    }

    private Pack packOf(StoreFile file) {
        return packs.computeIfAbsent(file.name(), _ -> new Pack(file));
    }
}
