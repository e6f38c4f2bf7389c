package dev.tidewater.state;

import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/// The store as a process's writers share it: errors name it, and recent manifests and damage are remembered.
final class Remote {
    /// How long restores refuse a checkpoint that names bytes found corrupt. Without that, a damaged bin would be
    /// restored from the same checkpoint for ever; without the limit, repairing the file would not be enough.
    static final long DAMAGE_MS = 60_000;

    /// A move in many steps reads the same manifest for each.
    private static final int CACHED_MANIFESTS = 4;

    private record Key(LaneId lane, Object what) {}

    final RightOfWay rightOfWay;
    final Congestion congestion = new Congestion();

    private final CheckpointStore store;
    private final Clock clock;
    private final LinkedHashMap<Key, Manifest> manifests = new LinkedHashMap<>();
    private final Map<Key, Long> damagedAtMs = new ConcurrentHashMap<>();

    Remote(CheckpointStore store, Clock clock) {
        this.store = store;
        this.clock = clock;
        rightOfWay = new RightOfWay(clock);
    }

    /// Reads a manifest, or throws [DamagedCheckpointException] if it is corrupt or gone.
    static Manifest readManifest(CheckpointStore store, LaneId lane, CheckpointId id) throws IOException {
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

    Manifest manifest(LaneId lane, CheckpointId id) throws IOException {
        Key key = new Key(lane, id);
        Manifest manifest;
        synchronized (manifests) {
            manifest = manifests.get(key);
        }
        if (manifest == null) {
            try {
                manifest = readManifest(store, lane, id);
            } catch (IOException e) {
                throw failure("read", e);
            }
            synchronized (manifests) {
                manifests.put(key, manifest);
                if (manifests.size() > CACHED_MANIFESTS) {
                    manifests.pollFirstEntry();
                }
            }
        }
        return manifest;
    }

    int requestBytes() {
        return store.requestBytes();
    }

    /// Returns false if the file is gone or too short.
    boolean read(LaneId lane, StoreFile file, int offset, byte[] into, int length) throws IOException {
        try {
            store.read(StoreFile.folder(lane), file.name(), offset, into, length);
            return true;
        } catch (NoSuchFileException | EOFException e) {
            return false;
        } catch (IOException e) {
            throw failure("read", e);
        }
    }

    void put(LaneId lane, String name, CheckpointStore.Content content) throws IOException {
        try {
            store.put(StoreFile.folder(lane), name, content);
        } catch (Run.ReleasedException e) {
            throw e;
        } catch (IOException e) {
            throw failure("written", e);
        }
    }

    void putManifest(Manifest manifest) throws IOException {
        byte[] bytes = manifest.encode();
        // A wait for this process's own turn to write says nothing about the store.
        AtomicLong beganMs = new AtomicLong();
        put(manifest.lane(), StoreFile.manifestName(manifest.id()), out -> {
            beganMs.set(clock.nowMs());
            out.write(bytes);
        });
        congestion.onSmallWrite(clock.nowMs() - beganMs.get());
    }

    void noteDamaged(LaneId lane, StorePlace place) {
        long nowMs = clock.nowMs();
        damagedAtMs.values().removeIf(atMs -> nowMs - atMs >= DAMAGE_MS);
        damagedAtMs.put(new Key(lane, place), nowMs);
    }

    boolean isDamaged(LaneId lane, StorePlace place) {
        Long atMs = damagedAtMs.get(new Key(lane, place));
        return atMs != null && clock.nowMs() - atMs < DAMAGE_MS;
    }

    String describeDamage(LaneId lane, StorePlace place) {
        return StoreFile.folder(lane) + "/" + place.file().name() + " in " + describe(store) + " is corrupt or gone";
    }

    private IOException failure(String verb, IOException cause) {
        return new IOException(describe(store) + " cannot be " + verb + ": " + cause, cause);
    }

    private static String describe(CheckpointStore store) {
        return "the checkpoint store at " + store;
    }
}
