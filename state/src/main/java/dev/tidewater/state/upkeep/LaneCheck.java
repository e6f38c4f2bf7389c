package dev.tidewater.state.upkeep;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedFile;
import dev.tidewater.core.state.StoreFindings;
import dev.tidewater.state.format.Piece;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Finds the damaged files among one lane's live ones, and remembers them until they are sound or no longer needed.
///
/// A lost file, or a bad manifest, shows in the [LiveFiles] at no cost. Wrong bytes in a pack show only to a reader, so
/// it reads the packs that are in doubt at once, and all others in turn, within a rate.
final class LaneCheck {
    /// All of a large lane is read in this time.
    static final long PASS_MS = 86_400_000;
    /// The most time for which unused rate is saved up, unless the lane is so large that it rests for longer.
    static final long BURST_MS = 60_000;
    /// How often a damaged pack is read again though no worker has touched it, since an operator may have.
    static final long AGAIN_MS = 15_000;

    private final CheckpointStore store;
    private final Clock clock;
    private final double leastBytesPerMs;

    private final SortedMap<String, DamagedFile> damaged = new TreeMap<>();
    private final Set<String> doubted = new HashSet<>();
    private final Map<String, Long> foundBadMs = new HashMap<>();
    private int found;
    private int repaired;

    /// The rank of the pack that was last read in turn. It starts anywhere, so that changes of leader starve none.
    private long cursor;

    private double creditBytes;
    private long creditedMs;

    LaneCheck(CheckpointStore store, Clock clock, double leastBytesPerMs, long seed) {
        this.store = store;
        this.clock = clock;
        this.leastBytesPerMs = leastBytesPerMs;
        cursor = seed;
        creditedMs = clock.nowMs() - AGAIN_MS;
    }

    /// Has the next check read these files, if they are live.
    void doubt(Collection<String> names) {
        doubted.addAll(names);
    }

    void check(LiveFiles live) throws IOException {
        live.damagedManifests.keySet().forEach(id -> onDamaged(live, StoreFile.manifestName(id), List.of(id)));
        live.soundManifests.forEach(this::onSound);
        Set<String> settled = new HashSet<>();
        for (Map.Entry<String, LiveFiles.Pack> pack : live.packs.entrySet()) {
            if (settle(live, pack.getKey(), pack.getValue())) {
                settled.add(pack.getKey());
            }
        }
        forgetUnneeded(live);
        readInTurn(live, settled);
    }

    /// Reads as many of the packs that are not in `sound` as the rate allows, and adds them to it. Returns false
    /// instead if one is damaged.
    boolean readOnce(LiveFiles live, Set<String> sound) throws IOException {
        List<String> read = readInTurn(live, sound);
        if (damaged.isEmpty()) {
            sound.addAll(read);
        }
        return damaged.isEmpty();
    }

    boolean isWhole() {
        return damaged.isEmpty();
    }

    /// What is damaged now, and what has changed since this was last called.
    StoreFindings findings(@Nullable String unchecked, @Nullable String uncollected) {
        StoreFindings findings =
                new StoreFindings(List.copyOf(damaged.values()), found, repaired, unchecked, uncollected);
        found = 0;
        repaired = 0;
        return findings;
    }

    /// Deals with a pack that is lost or in doubt, and returns whether it was.
    private boolean settle(LiveFiles live, String name, LiveFiles.Pack pack) throws IOException {
        Long badMs = foundBadMs.get(name);
        if (!live.listed.contains(name)) {
            // It may come back with only one worker's pieces in it.
            doubted.add(name);
            onDamaged(live, name, pack.neededBy);
        } else if (doubted.contains(name) || (badMs != null && clock.nowMs() - badMs >= AGAIN_MS)) {
            read(live, pack);
        } else if (badMs != null) {
            onDamaged(live, name, pack.neededBy);
        } else {
            return false;
        }
        return true;
    }

    /// A pack that only a damaged manifest names stays in doubt, for when that has been repaired.
    private void forgetUnneeded(LiveFiles live) {
        Set<String> needed = new HashSet<>(live.packs.keySet());
        live.damagedManifests.keySet().forEach(id -> needed.add(StoreFile.manifestName(id)));
        damaged.keySet().retainAll(needed);
        if (live.damagedManifests.isEmpty()) {
            doubted.retainAll(needed);
            foundBadMs.keySet().retainAll(needed);
        }
    }

    /// The turn goes by a hash of the name, so that a stream of new packs cannot keep it from the old ones. Returns
    /// the names of those that it has read.
    private List<String> readInTurn(LiveFiles live, Set<String> settled) throws IOException {
        long liveBytes = live.packs.values().stream().mapToLong(this::cost).sum();
        double bytesPerMs = Math.max(leastBytesPerMs, (double) liveBytes / PASS_MS);
        long nowMs = clock.nowMs();
        double mostBytes =
                Math.max(BURST_MS * bytesPerMs, (double) liveBytes / PASS_MS * (Sweeper.LONGEST_REST_MS + BURST_MS));
        creditBytes = Math.min(creditBytes + (nowMs - creditedMs) * bytesPerMs, mostBytes);
        creditedMs = nowMs;
        long first = cursor + 1;
        List<LiveFiles.Pack> packs = live.packs.entrySet().stream()
                .filter(pack -> !settled.contains(pack.getKey()))
                .map(Map.Entry::getValue)
                .sorted(Comparator.comparingLong(pack -> rank(pack.file) - first + Long.MIN_VALUE))
                .toList();
        List<String> names = new ArrayList<>();
        for (int i = 0; i < packs.size() && creditBytes > 0; i++) {
            cursor = rank(packs.get(i).file);
            creditBytes -= cost(packs.get(i));
            read(live, packs.get(i));
            names.add(packs.get(i).file.name());
        }
        return names;
    }

    private static long rank(StoreFile file) {
        CheckpointId id = file.writtenFor();
        return new SplittableRandom((id.writer() << 40) + (id.sequence() << 12) + file.number()).nextLong();
    }

    /// Small packs count as a request's worth, which bounds the requests too.
    private long cost(LiveFiles.Pack pack) {
        return Math.max(pack.file.length(), store.requestBytes());
    }

    private void read(LiveFiles live, LiveFiles.Pack pack) throws IOException {
        String name = pack.file.name();
        if (Piece.areSound(
                pack.pieces(),
                (offset, into, length) -> StoreClient.read(store, live.lane, name, offset, into, length))) {
            onSound(name);
        } else {
            foundBadMs.put(name, clock.nowMs());
            onDamaged(live, name, pack.neededBy);
        }
        doubted.remove(name);
    }

    private void onDamaged(LiveFiles live, String name, Collection<CheckpointId> neededBy) {
        if (damaged.put(name, new DamagedFile(live.lane, name, List.copyOf(neededBy))) == null) {
            found++;
        }
    }

    private void onSound(String name) {
        foundBadMs.remove(name);
        if (damaged.remove(name) != null) {
            repaired++;
        }
    }
}
