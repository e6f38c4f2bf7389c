package dev.tidewater.state.files;

import static java.util.Objects.requireNonNull;

import dev.tidewater.state.format.RunIndex;
import dev.tidewater.state.memory.Memory;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Holds the indexes of a process's runs, within a limit. Thread-safe.
///
/// The first few megabytes are on the heap, where a small worker has room to spare. The rest is off it, and comes out
/// of the cells' budget, up to half. Beyond that, indexes make way in turn, and are read from their runs again.
///
/// An index lies in chunks, so nothing is ever too fragmented to use. Readers take no lock: slabs last as long as the
/// pool, and a reader checks afterwards that its chunks had not been given up. See `journal/full-density.md`.
public final class IndexPool {
    private static final Logger LOG = LoggerFactory.getLogger(IndexPool.class);
    private static final int CHUNK_BYTES = 512;
    private static final int SLAB_CHUNKS = 128;
    private static final int SLAB_BYTES = CHUNK_BYTES * SLAB_CHUNKS;
    private static final long MOST_HEAP_BYTES = 16 << 20;
    private static final int[] NO_CHUNKS = {};

    /// An index this small takes no more heap than the objects that describe its run, and stays beside them.
    private static final int TINY_BYTES = CHUNK_BYTES / 2;

    private final Memory memory;
    private final int heapSlabs;
    private final ByteBuffer[] slabs;

    /// For each slab, who has each chunk.
    private final List<@Nullable Kept[]> owners = new ArrayList<>();

    /// The first free chunk, or -1. Each begins with the number of the next.
    private int free = -1;

    private int hand;
    private boolean hasWarned;

    public IndexPool(Memory memory, long budgetBytes) {
        this.memory = memory;
        heapSlabs = (int) (Math.min(MOST_HEAP_BYTES, budgetBytes / 3) / SLAB_BYTES);
        slabs = new ByteBuffer[heapSlabs + Math.clamp(budgetBytes / 2 / SLAB_BYTES, 0, 1 << 18)];
    }

    /// Takes a copy of an index, or returns null if it is larger than the whole pool.
    @Nullable
    Kept keep(RunIndex index) {
        byte[] bytes = index.toArray();
        if (bytes.length <= TINY_BYTES) {
            return new Kept(index, NO_CHUNKS);
        }
        if (bytes.length > (long) slabs.length * SLAB_BYTES) {
            return null;
        }
        Kept kept = new Kept(index, new int[Math.ceilDiv(bytes.length, CHUNK_BYTES)]);
        fill(kept, bytes);
        return kept;
    }

    private synchronized void fill(Kept kept, byte[] bytes) {
        for (int i = 0; i < kept.chunks.length; i++) {
            int chunk = take(kept);
            int from = i * CHUNK_BYTES;
            kept.chunks[i] = chunk;
            slabOf(chunk).put(offsetOf(chunk), bytes, from, Math.min(CHUNK_BYTES, bytes.length - from));
        }
    }

    private int take(Kept owner) {
        while (free < 0) {
            if (owners.size() < slabs.length) {
                addSlab();
            } else {
                evictOtherThan(owner);
            }
        }
        int chunk = free;
        free = slabOf(chunk).getInt(offsetOf(chunk));
        owners.get(chunk / SLAB_CHUNKS)[chunk % SLAB_CHUNKS] = owner;
        return chunk;
    }

    private void addSlab() {
        int slab = owners.size();
        if (slab < heapSlabs) {
            slabs[slab] = ByteBuffer.allocate(SLAB_BYTES);
        } else {
            slabs[slab] = ByteBuffer.allocateDirect(SLAB_BYTES);
            memory.setAside(SLAB_BYTES);
        }
        owners.add(new Kept[SLAB_CHUNKS]);
        for (int chunk = SLAB_CHUNKS - 1; chunk >= 0; chunk--) {
            give(slab * SLAB_CHUNKS + chunk);
        }
    }

    private void evictOtherThan(Kept spared) {
        if (!hasWarned) {
            hasWarned = true;
            LOG.warn(
                    "The indexes of this worker's state do not fit its memory, so cold reads are slower. Raise worker-memory.");
        }
        hand = (hand + 1) % (slabs.length * SLAB_CHUNKS);
        Kept victim = requireNonNull(owners.get(hand / SLAB_CHUNKS)[hand % SLAB_CHUNKS]);
        if (!victim.equals(spared)) {
            drop(victim);
        }
    }

    private synchronized void drop(Kept kept) {
        if (!kept.isGone) {
            kept.isGone = true;
            VarHandle.storeStoreFence();
            for (int chunk : kept.chunks) {
                give(chunk);
            }
        }
    }

    private void give(int chunk) {
        owners.get(chunk / SLAB_CHUNKS)[chunk % SLAB_CHUNKS] = null;
        slabOf(chunk).putInt(offsetOf(chunk), free);
        free = chunk;
    }

    private ByteBuffer slabOf(int chunk) {
        return slabs[chunk / SLAB_CHUNKS];
    }

    private static int offsetOf(int chunk) {
        return chunk % SLAB_CHUNKS * CHUNK_BYTES;
    }

    /// One index, until it is released or has to make way.
    final class Kept implements RunIndex.Bytes {
        private final int[] chunks;
        private final RunIndex view;
        private volatile boolean isGone;

        private Kept(RunIndex index, int[] chunks) {
            this.chunks = chunks;
            view = chunks.length == 0 ? index : index.in(this);
        }

        @Override
        public int intAt(int at) {
            int chunk = chunks[at / CHUNK_BYTES];
            return slabOf(chunk).getInt(offsetOf(chunk) + at % CHUNK_BYTES);
        }

        /// Whether what has been read of it so far may have been another's bytes.
        boolean isGone() {
            VarHandle.loadLoadFence();
            return isGone;
        }

        boolean mayContain(int hash) {
            return view.mayContain(hash) || isGone();
        }

        RunIndex.@Nullable Block blockFor(int hash) {
            RunIndex.Block block = view.blockFor(hash);
            return isGone() ? null : block;
        }

        /// A copy on the heap, which stays.
        @Nullable
        RunIndex copy() {
            RunIndex copy = view.onHeap();
            return isGone() ? null : copy;
        }

        void release() {
            if (chunks.length > 0) {
                drop(this);
            }
        }
    }
}
