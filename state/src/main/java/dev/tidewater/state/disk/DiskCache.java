package dev.tidewater.state.disk;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.state.format.RunInfo;
import dev.tidewater.state.io.Scheduler;
import dev.tidewater.state.io.Scheduler.Pool;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The runs on this process's disk, by id, shared by all its writers. Thread-safe.
///
/// A file that nobody claims is deleted at once, unless a restore or a repair might still want it. Such a *spare* file
/// may be the last copy, so nothing drops it until a check that began later has found its lanes whole in the store. It
/// then stays a few minutes more, unless spare files take much more room than the claimed ones once did, or a write
/// fails. Their number is no reason to drop any: each move leaves a few tiny ones, and those are gathered into one.
///
/// What an earlier process left does not count against that room: it has waited longest, but no repair has seen it.
public final class DiskCache {
    public static final long SPARE_MS = 300_000;
    /// The room for spare files is larger by this many packs, since a small state is rewritten within seconds.
    private static final int SPARE_PACKS = 4;
    /// With more tiny spare files than this, they are gathered.
    private static final int MOST_TINY_FILES = 16;
    /// A file is tiny below this part of a pack.
    private static final int TINY_PER_PACK = 16;
    /// A file with this many extents is not tiny, since gathering takes a read for each.
    private static final int TINY_EXTENTS = 128;
    /// Shared files younger than this are not compacted, since merges soon empty most of them anyway.
    static final long COMPACT_AFTER_MS = 30_000;

    /// Longer than the time between two tidyings, or two tries of a write.
    private static final long CROWDED_MS = 3_000;

    private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}\\.runs");

    private static final class Pack {
        final String name;
        final long length;
        final List<Extent> extents = new ArrayList<>();
        long claimedBytes;
        boolean isInherited;
        /// When it was written, or last became spare.
        long sinceMs;

        Pack(String name, long length, long sinceMs) {
            this.name = name;
            this.length = length;
            this.sinceMs = sinceMs;
        }
    }

    private record Place(Pack pack, int offset) {}

    /// One run's bytes on the disk.
    public static final class Extent {
        private final long id;
        private final int length;
        private volatile Place place;
        private volatile boolean isUnverified;
        private int claims;
        /// Whether any claim has ended as reusable. The bins that share a manifest may leave at different times.
        private boolean isReusable;
        /// When its last claim ended.
        private long releasedMs;
        /// Null for what an earlier process left, until a bin has used it.
        private @Nullable LaneId lane;

        private Extent(PackFooter.Entry entry, Pack pack) {
            id = entry.id();
            length = entry.length();
            place = new Place(pack, entry.offset());
        }

        /// Whether an earlier process left it and nobody has read it since. It may never have reached the disk whole.
        public boolean isUnverified() {
            return isUnverified;
        }

        public void onVerified() {
            isUnverified = false;
        }

        /// The read fails if the extent has moved by then.
        public Disk.Read toRead(int offset, int count) {
            Place current = place;
            return new Disk.Read(current.pack().name, (long) current.offset() + offset, count);
        }
    }

    public final Disk disk;

    private final Scheduler scheduler;
    private final Clock clock;
    private final RandomGenerator random;
    private final Map<Long, Extent> byId = new HashMap<>();
    private final Set<Pack> claimed = new LinkedHashSet<>();
    private final Set<Pack> spare = new LinkedHashSet<>();
    private long claimedBytes;
    private long spareBytes;
    private long peakBytes;
    private final WholeLanes store = new WholeLanes();
    private volatile long capacityBytes;
    /// When it last lacked room, and kept spare files all the same.
    private volatile long crowdedMs = Long.MIN_VALUE / 2;

    /// Takes stock of the files that an earlier process left. Files with other names are never touched.
    public DiskCache(Disk disk, Scheduler scheduler, Clock clock, RandomGenerator random) throws IOException {
        this.disk = disk;
        this.scheduler = scheduler;
        this.clock = clock;
        this.random = random;
        for (Map.Entry<String, Long> file : disk.list().entrySet()) {
            if (NAME.matcher(file.getKey()).matches()) {
                adopt(file.getKey(), file.getValue());
            }
        }
        measureCapacity();
    }

    /// What its files took and what was free when it last tidied, or 0 if the disk does not say.
    public long capacityBytes() {
        return capacityBytes;
    }

    private void measureCapacity() throws IOException {
        disk.freeBytes().ifPresent(free -> capacityBytes = Math.max(1, free + usedBytes()));
    }

    private synchronized long usedBytes() {
        return claimedBytes + spareBytes;
    }

    public synchronized PackWriter newPack() {
        return new PackWriter(this, HexFormat.of().toHexDigits(random.nextLong()) + ".runs");
    }

    /// Claims a run if the disk seems to have it. Its bytes are not verified yet.
    public synchronized @Nullable Extent claim(RunInfo run) {
        Extent extent = byId.get(run.id());
        if (extent == null || extent.length != run.length()) {
            return null;
        }
        claim(extent);
        return extent;
    }

    public synchronized void release(Extent extent, @Nullable LaneId lane, boolean reusable) {
        extent.lane = lane;
        extent.isReusable |= reusable;
        if (--extent.claims == 0) {
            extent.releasedMs = clock.nowMs();
            if (!extent.isReusable) {
                byId.remove(extent.id, extent);
            }
            addClaimed(extent.place.pack(), -extent.length);
        }
    }

    /// Takes word that checks which began within the last `ageMs` have found the store whole, but for some lanes.
    public synchronized void onStoreWhole(long ageMs, List<LaneId> except) {
        store.onWhole(clock.nowMs() - ageMs, except);
    }

    /// A new writer may be given the bins of one that was cut off for long, so spare files begin their time again.
    public synchronized void onNewWriter() {
        spare.forEach(pack -> pack.sinceMs = clock.nowMs());
    }

    /// Whether it needs the room of spare files that wait for such word.
    public boolean wantsStoreChecked() {
        return clock.nowMs() - crowdedMs < CROWDED_MS;
    }

    synchronized boolean has(long id) {
        return byId.containsKey(id);
    }

    /// The bytes that have this id, unverified, whether or not anybody claims them.
    synchronized @Nullable Extent find(long id) {
        return byId.get(id);
    }

    /// All of those.
    byte @Nullable [] read(long id) {
        Extent extent = find(id);
        if (extent == null) {
            return null;
        }
        byte[] bytes = new byte[extent.length];
        return read(extent, 0, bytes, bytes.length) ? bytes : null;
    }

    /// Keeps a corrupt extent from being claimed again.
    public synchronized void condemn(Extent extent) {
        byId.remove(extent.id, extent);
    }

    /// Returns false if the bytes cannot be read, for whatever reason: the disk is only a cache.
    public boolean read(Extent extent, int offset, byte[] into, int length) {
        while (true) {
            Place place = extent.place;
            try {
                disk.read(place.pack().name, (long) place.offset() + offset, into, length);
                return true;
            } catch (IOException e) {
                if (place.equals(extent.place)) {
                    LOG.debug("Cannot read {} on {}", place.pack().name, this, e);
                    return false;
                }
            }
        }
    }

    synchronized List<Extent> add(String name, long length, List<PackFooter.Entry> entries) {
        Pack pack = new Pack(name, length, clock.nowMs());
        for (PackFooter.Entry entry : entries) {
            Extent extent = new Extent(entry, pack);
            pack.extents.add(extent);
            byId.put(extent.id, extent);
            claim(extent);
        }
        return List.copyOf(pack.extents);
    }

    /// Points extents at their copies in a new file.
    synchronized void move(List<Extent> moved, String name, long length, List<PackFooter.Entry> entries) {
        Pack pack = new Pack(name, length, clock.nowMs());
        for (int i = 0; i < moved.size(); i++) {
            Extent extent = moved.get(i);
            if (extent.claims > 0 || isSpare(extent)) {
                Pack old = extent.place.pack();
                extent.place = new Place(pack, entries.get(i).offset());
                pack.extents.add(extent);
                if (extent.claims > 0) {
                    addClaimed(pack, extent.length);
                    addClaimed(old, -extent.length);
                }
            }
        }
        if (pack.claimedBytes == 0) {
            spareOrDelete(pack);
        }
        spare.stream().filter(old -> !holdsSpare(old)).toList().forEach(this::dropSpare);
    }

    /// Makes what room it can, and returns the exception to throw.
    synchronized IOException onWriteFailed(IOException cause) {
        spare.stream().filter(this::isBackedByStore).toList().forEach(this::dropSpare);
        if (!spare.isEmpty()) {
            crowdedMs = clock.nowMs();
        }
        return new IOException(this + " cannot be written: " + cause, cause);
    }

    void abandon(String name, OutputStream unfinished) {
        try (unfinished) {
            disk.delete(name);
        } catch (IOException e) {
            LOG.warn("Cannot delete {} on {}: {}", name, this, e.toString());
        }
    }

    /// Expires spare files, gathers tiny ones, and moves the claimed runs out of shared files that are mostly dead.
    public void tidy(int maxBytes) {
        try {
            rewrite(stragglers(maxBytes));
            rewrite(tinySpares(maxBytes));
            measureCapacity();
        } catch (IOException e) {
            LOG.debug("Compacting has to wait", e);
        }
    }

    private void rewrite(List<Extent> extents) throws IOException {
        if (extents.isEmpty()) {
            return;
        }
        List<Extent> moved = new ArrayList<>();
        try (PackWriter out = newPack()) {
            byte[] bytes = {};
            for (Extent extent : extents) {
                bytes = bytes.length < extent.length ? new byte[extent.length] : bytes;
                // Corrupt bytes stay corrupt: their checksums are in the manifest and in memory, not in this file.
                if (read(extent, 0, bytes, extent.length)) {
                    out.write(bytes, 0, extent.length);
                    out.endRun(extent.id);
                    moved.add(extent);
                }
            }
            out.finishMove(moved);
        }
    }

    @Override
    public String toString() {
        return "the local disk at " + disk;
    }

    private synchronized List<Extent> stragglers(int maxBytes) {
        dropSpare(peakBytes + (long) SPARE_PACKS * maxBytes);
        List<Extent> found = new ArrayList<>();
        long bytes = 0;
        long oldMs = clock.nowMs() - COMPACT_AFTER_MS;
        for (Pack pack : claimed) {
            if (bytes < maxBytes
                    && pack.sinceMs < oldMs
                    && pack.claimedBytes < pack.length / 3
                    && isBackedByStore(pack)) {
                pack.extents.stream()
                        .filter(extent -> extent.claims > 0 && isIn(pack, extent))
                        .forEach(found::add);
                bytes += pack.claimedBytes;
            }
        }
        return found;
    }

    /// Each extent expires by its own age here, or a file that is gathered again and again would keep all for ever.
    private synchronized List<Extent> tinySpares(int maxBytes) {
        List<Pack> tiny = spare.stream()
                .filter(pack -> !pack.isInherited
                        && pack.length < maxBytes / TINY_PER_PACK
                        && pack.extents.size() < TINY_EXTENTS)
                .toList();
        List<Extent> found = new ArrayList<>();
        long bytes = 0;
        for (int i = 0; tiny.size() > MOST_TINY_FILES && i < tiny.size() && bytes < maxBytes; i++) {
            Pack pack = tiny.get(i);
            bytes += pack.length;
            for (Extent extent : pack.extents) {
                if (isIn(pack, extent) && isSpare(extent)) {
                    if (hasExpired(extent, extent.releasedMs)) {
                        byId.remove(extent.id);
                    } else {
                        found.add(extent);
                    }
                }
            }
        }
        return found;
    }

    private void adopt(String name, long length) throws IOException {
        List<PackFooter.Entry> entries;
        try {
            entries = PackFooter.read(disk, name, length);
        } catch (IOException e) {
            LOG.warn("Dropping {} on {}: {}", name, this, e.toString());
            entries = List.of();
        }
        if (entries.isEmpty()) {
            disk.delete(name);
        } else {
            List<Extent> extents = add(name, length, entries);
            extents.getFirst().place.pack().isInherited = true;
            for (Extent extent : extents) {
                extent.isUnverified = true;
                release(extent, null, true);
            }
        }
    }

    public synchronized void claim(Extent extent) {
        if (extent.claims++ == 0) {
            addClaimed(extent.place.pack(), extent.length);
        }
    }

    private void addClaimed(Pack pack, long bytes) {
        pack.claimedBytes += bytes;
        if (bytes > 0 && claimed.add(pack)) {
            claimedBytes += pack.length;
            peakBytes = Math.max(peakBytes, claimedBytes);
            spareBytes -= spare.remove(pack) ? pack.length : 0;
        } else if (pack.claimedBytes == 0) {
            claimed.remove(pack);
            claimedBytes -= pack.length;
            spareOrDelete(pack);
        }
    }

    private void spareOrDelete(Pack pack) {
        if (holdsSpare(pack)) {
            pack.sinceMs = clock.nowMs();
            spare.add(pack);
            spareBytes += pack.length;
        } else {
            delete(pack);
        }
    }

    private boolean holdsSpare(Pack pack) {
        return sparesIn(pack).findAny().isPresent();
    }

    /// Whether the lane of each of the file's spare extents has been found whole since that became spare.
    private boolean isBackedByStore(Pack pack) {
        return sparesIn(pack).allMatch(extent -> extent.releasedMs <= store.wholeMs(extent.lane));
    }

    private Stream<Extent> sparesIn(Pack pack) {
        return pack.extents.stream().filter(extent -> isIn(pack, extent) && isSpare(extent));
    }

    private boolean isSpare(Extent extent) {
        return extent.claims == 0 && extent.equals(byId.get(extent.id));
    }

    private boolean hasExpired(Extent extent, long sinceMs) {
        return sinceMs <= store.wholeMs(extent.lane) - SPARE_MS;
    }

    private void dropSpare(long maxBytes) {
        long excessBytes = spare.stream()
                        .filter(pack -> !pack.isInherited)
                        .mapToLong(pack -> pack.length)
                        .sum()
                - maxBytes;
        for (Pack pack : List.copyOf(spare)) {
            if (sparesIn(pack).allMatch(extent -> hasExpired(extent, pack.sinceMs))
                    || (excessBytes > 0 && !pack.isInherited && isBackedByStore(pack))) {
                excessBytes -= pack.isInherited ? 0 : pack.length;
                dropSpare(pack);
            }
        }
        if (excessBytes > 0) {
            crowdedMs = clock.nowMs();
        }
    }

    private void dropSpare(Pack pack) {
        spare.remove(pack);
        spareBytes -= pack.length;
        delete(pack);
    }

    private void delete(Pack pack) {
        pack.extents.stream().filter(extent -> isIn(pack, extent)).forEach(extent -> byId.remove(extent.id, extent));
        scheduler.schedule(Pool.UPKEEP, 0, () -> abandon(pack.name, OutputStream.nullOutputStream()));
    }

    private static boolean isIn(Pack pack, Extent extent) {
        return extent.place.pack().equals(pack);
    }
}
