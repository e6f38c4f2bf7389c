package dev.tidewater.state.upkeep;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.DamagedFile;
import dev.tidewater.core.state.StoreUse;
import dev.tidewater.state.disk.LocalPieces;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.Piece;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.io.StoreQueue;
import dev.tidewater.state.store.CheckpointStore.Content;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Repairs the files that the leader says are damaged, one at a time, from what this process's disk has of them. It
/// needs no right to any bin: it writes only bytes that have the checksums which a manifest gives for their place.
///
/// A pack's pieces may be on several disks. Each worker adds its own to what the store has. Two that write at once can
/// undo each other, so each has the leader read the pack afterwards, and tries again for as long as it is asked.
public final class StoreRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(StoreRepairer.class);
    private static final long FIRST_WAIT_MS = 1_000;
    private static final long LONGEST_WAIT_MS = 30_000;
    private static final long FORGET_MS = 2 * LONGEST_WAIT_MS;

    private record Name(LaneId lane, String name) {}

    private record Attempt(long waitMs, long nextMs) {}

    private final StoreClient store;
    private final LocalPieces localPieces;
    private final StoreQueue queue;
    private final Sizes sizes;
    private final Clock clock;
    private final RandomGenerator random;

    private final SequencedMap<Name, DamagedFile> wanted = new LinkedHashMap<>();
    private final Map<Name, Attempt> attempts = new HashMap<>();
    /// When each manifest was found to name nothing on this disk. Most workers have nothing of most checkpoints.
    private final Map<Name, Long> foreignMs = new HashMap<>();

    private boolean isRunning;

    public StoreRepairer(
            StoreClient store,
            LocalPieces localPieces,
            StoreQueue queue,
            Sizes sizes,
            Clock clock,
            RandomGenerator random) {
        this.sizes = sizes;
        this.store = store;
        this.localPieces = localPieces;
        this.queue = queue;
        this.clock = clock;
        this.random = random;
    }

    /// Any thread may call it, and none waits for I/O.
    public synchronized void ask(List<DamagedFile> files) {
        long nowMs = clock.nowMs();
        attempts.values().removeIf(attempt -> nowMs - attempt.nextMs() > FORGET_MS);
        for (DamagedFile file : files) {
            Name name = new Name(file.lane(), file.name());
            Attempt last = attempts.get(name);
            if (last == null || nowMs >= last.nextMs()) {
                long waitMs = last == null ? FIRST_WAIT_MS : Math.min(2 * last.waitMs(), LONGEST_WAIT_MS);
                attempts.put(name, new Attempt(waitMs, nowMs + random.nextLong(waitMs / 2, waitMs)));
                wanted.put(name, file);
            }
        }
        if (!isRunning) {
            next();
        }
    }

    private synchronized void next() {
        Map.Entry<Name, DamagedFile> first = wanted.pollFirstEntry();
        isRunning = first != null;
        if (first != null) {
            queue.submit(() -> StoreUse.REPAIR, sizes.packBytes(), () -> attempt(first.getValue()));
        }
    }

    private void attempt(DamagedFile file) {
        String path = StoreFile.folder(file.lane()) + "/" + file.name();
        try {
            boolean isManifest =
                    file.name().equals(StoreFile.manifestName(file.neededBy().getFirst()));
            Content mended = isManifest ? mendedManifest(file) : mendedPack(file);
            if (mended != null) {
                store.put(file.lane(), file.name(), mended);
                store.suspect(file.lane(), file.name());
                LOG.info("Gave {} in the store what this disk has of it", path);
            }
        } catch (IOException e) {
            LOG.warn("The repair of {} has to wait: {}", path, e.getMessage());
        } finally {
            next();
        }
    }

    private @Nullable Content mendedManifest(DamagedFile file) {
        Manifest manifest = ownManifest(file.lane(), file.neededBy().getFirst());
        return manifest == null ? null : out -> out.write(manifest.encode());
    }

    /// Null if this disk has nothing that the store's pack lacks.
    private @Nullable Content mendedPack(DamagedFile file) throws IOException {
        Set<Piece> pieces = new LinkedHashSet<>();
        for (CheckpointId id : file.neededBy()) {
            piecesOnDisk(file.lane(), id).stream()
                    .filter(piece -> piece.place().file().name().equals(file.name()))
                    .forEach(pieces::add);
        }
        if (pieces.isEmpty()) {
            return null;
        }
        StoreFile pack = pieces.iterator().next().place().file();
        return MendedPack.of(
                pack.length(),
                (offset, into, length) -> store.read(file.lane(), pack, offset, into, length),
                pieces,
                piece -> localPieces.copyOf(file.lane(), piece));
    }

    private List<Piece> piecesOnDisk(LaneId lane, CheckpointId id) throws IOException {
        Name name = new Name(lane, StoreFile.manifestName(id));
        long nowMs = clock.nowMs();
        foreignMs.values().removeIf(atMs -> nowMs - atMs > FORGET_MS);
        Manifest manifest = foreignMs.containsKey(name) ? null : anyManifest(lane, id);
        if (manifest == null) {
            return List.of();
        }
        List<Piece> pieces = manifest.bins().values().stream()
                .flatMap(Manifest.Entry::pieces)
                .filter(piece -> localPieces.has(lane, piece))
                .toList();
        if (pieces.isEmpty()) {
            foreignMs.put(name, nowMs);
        }
        return pieces;
    }

    private @Nullable Manifest anyManifest(LaneId lane, CheckpointId id) throws IOException {
        try {
            Manifest own = ownManifest(lane, id);
            return own != null ? own : store.manifest(lane, id);
        } catch (DamagedCheckpointException e) {
            return null; // Another worker may yet repair it.
        }
    }

    private @Nullable Manifest ownManifest(LaneId lane, CheckpointId id) {
        Manifest remembered = store.remembered(lane, id);
        return remembered != null ? remembered : localPieces.manifest(lane, id);
    }
}
