package dev.tidewater.state.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.Piece;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.format.StorePlace;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Finds the parts of checkpoints on the local disk. A run is there under its own id. A manifest or an extra is there
/// under a hash of its place in the store, and of the job, since another job may once have had the same disk.
public record LocalPieces(DiskCache cache, String job) {
    public long idOf(LaneId lane, CheckpointId manifest) {
        return idOf(lane, StoreFile.manifestName(manifest));
    }

    public long idOf(LaneId lane, StorePlace extra) {
        return idOf(lane, extra.file().name() + "@" + extra.offset());
    }

    /// Whether the disk seems to have the piece. It needs no I/O.
    public boolean has(LaneId lane, Piece piece) {
        return cache.has(idOf(lane, piece));
    }

    /// The disk's copy of a piece, unverified, by offsets in the store's pack.
    public Piece.Source copyOf(LaneId lane, Piece piece) {
        DiskCache.Extent extent = cache.find(idOf(lane, piece));
        return (offset, into, length) ->
                extent != null && cache.read(extent, offset - piece.place().offset(), into, length);
    }

    /// Null unless the disk has a sound copy.
    public @Nullable Manifest manifest(LaneId lane, CheckpointId id) {
        byte[] bytes = cache.read(idOf(lane, id));
        Manifest manifest = bytes != null && Checksums.isSealed(bytes) ? Manifest.decode(bytes) : null;
        return manifest != null && manifest.lane().equals(lane) && manifest.id().equals(id) ? manifest : null;
    }

    private long idOf(LaneId lane, Piece piece) {
        return piece.run().orElseGet(() -> idOf(lane, piece.place()));
    }

    private long idOf(LaneId lane, String name) {
        UUID hash = UUID.nameUUIDFromBytes((job + "/" + StoreFile.folder(lane) + "/" + name).getBytes(UTF_8));
        return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
    }
}
