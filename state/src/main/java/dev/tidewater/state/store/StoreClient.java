package dev.tidewater.state.store;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.SuspectFile;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.Piece;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.format.StorePlace;
import dev.tidewater.state.io.ReleasedException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The store as a process's writers share it: errors name it, and recent manifests and damage are remembered.
public final class StoreClient {
    /// For how long after bytes were last found corrupt a restore reads them before it opens their bin. Without that,
    /// a damaged bin would be restored from the same checkpoint for ever.
    static final long DAMAGE_MS = 60_000;

    /// A move in many steps reads the same manifest for each.
    private static final int CACHED_MANIFESTS = 4;

    /// A suspect goes in the heartbeats of this long, so that the loss of one does not matter.
    private static final long SUSPECT_MS = 1_500;

    private static final int MOST_SUSPECTS = 64;

    /// Java gives no error numbers, so this goes by the words of file systems and of S3 servers.
    private static final Pattern NO_ROOM = Pattern.compile("(?i)no space left|quota ?exceeded|status code: 507");

    private record Key(LaneId lane, Object what) {}

    private final CheckpointStore store;
    private final Clock clock;
    private final LinkedHashMap<Key, Manifest> manifests = new LinkedHashMap<>();
    private final Map<Key, Long> damagedAtMs = new ConcurrentHashMap<>();
    private final LinkedHashMap<SuspectFile, Long> suspectedAtMs = new LinkedHashMap<>();

    public StoreClient(CheckpointStore store, Clock clock) {
        this.store = store;
        this.clock = clock;
    }

    /// Reads a manifest, or throws [DamagedCheckpointException] if it is corrupt or gone.
    public static Manifest readManifest(CheckpointStore store, LaneId lane, CheckpointId id) throws IOException {
        String name = StoreFile.manifestName(id);
        String what = StoreFile.folder(lane) + "/" + name + " in " + describe(store);
        try {
            Manifest manifest = Manifest.decode(store.get(StoreFile.folder(lane), name));
            if (!manifest.lane().equals(lane) || !manifest.id().equals(id)) {
                throw new DamagedCheckpointException(what + " belongs to another checkpoint", null);
            }
            return manifest;
        } catch (NoSuchFileException e) {
            throw new DamagedCheckpointException(what + " is gone", e);
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new DamagedCheckpointException(what + " cannot be used: " + e.getMessage(), e);
        }
    }

    /// A manifest that was read lately.
    public @Nullable Manifest remembered(LaneId lane, CheckpointId id) {
        synchronized (manifests) {
            return manifests.get(new Key(lane, id));
        }
    }

    public Manifest manifest(LaneId lane, CheckpointId id) throws IOException {
        Manifest manifest = remembered(lane, id);
        if (manifest == null) {
            try {
                manifest = readManifest(store, lane, id);
            } catch (IOException e) {
                throw failure("read", e);
            }
            synchronized (manifests) {
                manifests.put(new Key(lane, id), manifest);
                if (manifests.size() > CACHED_MANIFESTS) {
                    manifests.pollFirstEntry();
                }
            }
        }
        return manifest;
    }

    public int requestBytes() {
        return store.requestBytes();
    }

    /// Returns false if the file is gone or too short.
    public static boolean read(CheckpointStore store, LaneId lane, String name, int offset, byte[] into, int length)
            throws IOException {
        try {
            store.read(StoreFile.folder(lane), name, offset, into, length);
            return true;
        } catch (NoSuchFileException | EOFException e) {
            return false;
        }
    }

    public boolean read(LaneId lane, StoreFile file, int offset, byte[] into, int length) throws IOException {
        try {
            return read(store, lane, file.name(), offset, into, length);
        } catch (IOException e) {
            throw failure("read", e);
        }
    }

    public void put(LaneId lane, String name, CheckpointStore.Content content) throws IOException {
        try {
            store.put(StoreFile.folder(lane), name, content);
        } catch (ReleasedException e) {
            throw e;
        } catch (IOException e) {
            if (NO_ROOM.matcher(String.valueOf(e.getMessage())).find()) {
                suspect(SuspectFile.NO_ROOM.lane(), SuspectFile.NO_ROOM.name());
            }
            throw failure("written", e);
        }
    }

    public void noteDamaged(LaneId lane, StorePlace place) {
        long nowMs = clock.nowMs();
        damagedAtMs.values().removeIf(atMs -> nowMs - atMs >= DAMAGE_MS);
        damagedAtMs.put(new Key(lane, place), nowMs);
        suspect(lane, place.file().name());
    }

    /// Whether a piece was found corrupt lately, and has not been repaired. Only such a piece is read.
    public boolean isStillDamaged(LaneId lane, Piece piece) throws IOException {
        Key key = new Key(lane, piece.place());
        Long atMs = damagedAtMs.get(key);
        if (atMs == null || clock.nowMs() - atMs >= DAMAGE_MS) {
            return false;
        }
        StoreFile file = piece.place().file();
        if (Piece.areSound(List.of(piece), (offset, into, length) -> read(lane, file, offset, into, length))) {
            damagedAtMs.remove(key);
            return false;
        }
        noteDamaged(lane, piece.place());
        return true;
    }

    /// Has the leader look at a file.
    public void suspect(LaneId lane, String name) {
        synchronized (suspectedAtMs) {
            suspectedAtMs.putLast(new SuspectFile(lane, name), clock.nowMs());
            if (suspectedAtMs.size() > MOST_SUSPECTS) {
                suspectedAtMs.pollFirstEntry();
            }
        }
    }

    public List<SuspectFile> suspects() {
        synchronized (suspectedAtMs) {
            suspectedAtMs.values().removeIf(atMs -> clock.nowMs() - atMs >= SUSPECT_MS);
            return List.copyOf(suspectedAtMs.keySet());
        }
    }

    public String describeDamage(LaneId lane, StorePlace place) {
        return StoreFile.folder(lane) + "/" + place.file().name() + " in " + describe(store) + " is corrupt or gone";
    }

    private IOException failure(String verb, IOException cause) {
        return new IOException(describe(store) + " cannot be " + verb + ": " + cause, cause);
    }

    private static String describe(CheckpointStore store) {
        return "the checkpoint store at " + store;
    }
}
