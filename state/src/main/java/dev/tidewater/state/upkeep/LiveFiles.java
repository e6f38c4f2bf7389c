package dev.tidewater.state.upkeep;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.Piece;
import dev.tidewater.state.format.Shard;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.format.StorePlace;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/// What a lane's folder holds, beside what its live checkpoints need of it. It costs one listing, and one read of
/// each live manifest.
final class LiveFiles {
    /// The parts of a pack that live bins need.
    static final class Pack {
        final StoreFile file;
        final Set<CheckpointId> neededBy = new LinkedHashSet<>();

        /// Each piece's offset, length and checksum, with repeats. As objects, a large lane's would busy the collector.
        private final ByteWriter pieces = new ByteWriter();

        private Pack(StoreFile file) {
            this.file = file;
        }

        private void add(Piece piece) {
            pieces.putInt(piece.place().offset());
            pieces.putInt(piece.length());
            pieces.putInt(piece.checksum());
        }

        /// In ascending order, and without their runs' ids.
        List<Piece> pieces() {
            SortedMap<Integer, Piece> sorted = new TreeMap<>();
            for (ByteReader in = new ByteReader().reset(pieces.array(), 0, pieces.length()); in.remaining() > 0; ) {
                StorePlace place = new StorePlace(file, in.getInt());
                sorted.put(place.offset(), new Piece(place, in.getInt(), in.getInt(), OptionalLong.empty()));
            }
            return List.copyOf(sorted.values());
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
        this(store, lane, retained, new LinkedHashSet<>(store.list(StoreFile.folder(lane))));
    }

    private LiveFiles(CheckpointStore store, LaneId lane, Retained retained, Set<String> listed) throws IOException {
        this.lane = lane;
        this.retained = retained;
        this.listed = listed;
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

    /// The same listing, beside what other checkpoints need of it.
    LiveFiles of(CheckpointStore store, Map<CheckpointId, BinSet> checkpoints) throws IOException {
        return new LiveFiles(store, lane, new Retained(checkpoints, Map.of(), Set.of()), listed);
    }

    /// About how much it has taken to find them.
    long bytesRead() {
        return (long) listed.size() * NAME_BYTES + pieces * PIECE_BYTES;
    }

    List<String> needed() {
        return Stream.concat(soundManifests.stream(), packs.keySet().stream()).toList();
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
                                .add(piece));
            }
        });
        named.values().forEach(pack -> pack.neededBy.add(manifest.id()));
    }

    private Pack packOf(StoreFile file) {
        return packs.computeIfAbsent(file.name(), _ -> new Pack(file));
    }
}
