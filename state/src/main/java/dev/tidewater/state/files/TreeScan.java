package dev.tidewater.state.files;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.CellSearch;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.StoreUse;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.state.format.Shard;
import dev.tidewater.state.io.Jobs;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// Reads a bin's files as they are at its start, a shard at a time, and keeps the names of the cells that a filter
/// wants. Until those are awaited it reads nothing from the store, and stops while a writer's scans keep too many.
public final class TreeScan implements Jobs.StoreJob {
    private static final long MOST_KEPT_BYTES = 16 << 20;
    private static final long PAUSE_NS = 20_000_000;

    private final BinFiles bin;
    private final Jobs jobs;
    private final AtomicLong keptBytes;
    private final CellSearch.Filter filter;

    /// For each shard, its names with their lengths.
    private final Queue<byte[]> found = new ArrayDeque<>();

    private Tree tree = Tree.EMPTY;
    private int next;

    private volatile boolean isAwaited;
    private boolean hasEnded;
    private boolean isClosed;

    /// All of a writer's scans share `keptBytes`.
    public TreeScan(BinFiles bin, Jobs jobs, AtomicLong keptBytes, CellSearch.Filter filter) {
        this.bin = bin;
        this.jobs = jobs;
        this.keptBytes = keptBytes;
        this.filter = filter;
    }

    public void start() {
        tree = bin.heldTree();
        jobs.start(this);
    }

    @Override
    public StoreUse use() {
        return StoreUse.AWAITED;
    }

    @Override
    public long nextBytes() {
        Shard<Run> shard = tree.shards().get(next);
        return isLocal(shard) || !isAwaited
                ? LOCAL
                : shard.runs().stream().mapToLong(run -> run.info.length()).sum();
    }

    private static boolean isLocal(Shard<Run> shard) {
        return shard.runs().stream().allMatch(Run::isLocal);
    }

    @Override
    public long step() throws IOException {
        try {
            if (isWanted()) {
                Shard<Run> shard = tree.shards().get(next);
                if (!hasRoom() || !(isAwaited || isLocal(shard))) {
                    return PAUSE_NS;
                }
                boolean isLast = next + 1 == tree.shards().size();
                keep(namesIn(shard), isLast);
                jobs.wake();
                if (!isLast) {
                    next++;
                    return 0;
                }
            }
        } catch (DamagedCheckpointException _) {
            // The bin is marked, and is loaded again.
        }
        tree.unhold();
        return Jobs.DONE;
    }

    private synchronized boolean isWanted() {
        return !isClosed;
    }

    private synchronized boolean hasRoom() {
        return keptBytes.get() < MOST_KEPT_BYTES || (isAwaited && found.isEmpty());
    }

    private byte[] namesIn(Shard<Run> shard) throws IOException {
        RunCursor[] cursors = new RunCursor[shard.runs().size()];
        for (int i = 0; i < cursors.length; i++) {
            cursors[i] = new RunCursor(shard.runs().get(i), shard.range(), new byte[0]);
        }
        ByteWriter names = new ByteWriter();
        NewestCells.read(cursors, false, cell -> {
            if (filter.mayWant(cell.key, cell.value)) {
                ByteReader.putSized(names, cell.key);
            }
        });
        return names.toArray();
    }

    private synchronized void keep(byte[] names, boolean isLast) {
        if (!isClosed && names.length > 0) {
            found.add(names);
            keptBytes.addAndGet(names.length);
        }
        hasEnded = isLast;
    }

    /// Some names, each as [ByteReader#putSized] writes it, or null if none are at hand.
    public synchronized @Nullable Slice poll() {
        isAwaited = true;
        byte[] names = found.poll();
        if (names == null) {
            return null;
        }
        keptBytes.addAndGet(-names.length);
        return Slice.of(names);
    }

    /// Whether all names have been polled.
    public synchronized boolean isOver() {
        return hasEnded && found.isEmpty();
    }

    public synchronized void close() {
        isClosed = true;
        found.forEach(names -> keptBytes.addAndGet(-names.length));
        found.clear();
    }
}
