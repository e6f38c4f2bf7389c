package dev.tidewater.state.memory;

import dev.tidewater.core.state.Prefetcher;
import java.lang.foreign.ValueLayout;

/// Remembers where the cells are that each key read last, in the order of the reads. Before the key's next event it
/// loads them into the processor's cache, and during the event it spares each read the hash and the index.
///
/// Java has no prefetch instruction, so each link of the chain from slot to header to value is followed for many cells
/// in a loop of its own. Such loads do not depend on each other, and the processor overlaps them. Keys that collide
/// here, or change their habits, only lose that gain.
public final class CellPrefetcher implements Prefetcher {
    private static final int CELLS_PER_KEY = 4;
    private static final int MIN_KEYS = 1 << 16;
    private static final int MAX_KEYS = 1 << 20;
    private static final int MEMORY_PER_KEY = 2048;
    private static final int LINE_BYTES = 64;

    /// The processor streams the rest of a larger cell by itself.
    private static final int MAX_LOADED_BYTES = 2048;

    private final Pages pages;

    /// For each slot of keys, the stamped references of its cells, with 0 for a read that found none.
    private final long[] remembered;

    private final int shift;
    private final long[] cells = new long[MAX_EXPECTED * CELLS_PER_KEY];

    /// The slot of the key in hand, which is empty between keys, and how many reads the key has made.
    private int slot;

    private int width;
    private int reads;

    @SuppressWarnings("unused") // Without a place for their results, the compiler would drop the loads.
    private long loaded;

    public CellPrefetcher(Pages pages, long memoryBytes) {
        this.pages = pages;
        int keys = Integer.highestOneBit(Math.clamp(memoryBytes / MEMORY_PER_KEY, MIN_KEYS, MAX_KEYS));
        remembered = new long[keys * CELLS_PER_KEY];
        shift = Integer.numberOfLeadingZeros(keys) + 1;
    }

    @Override
    public void beginKey(int keyHash) {
        slot = slotOf(keyHash);
        width = CELLS_PER_KEY;
        reads = 0;
    }

    /// Counts a read, and returns the cell that the same read found last time, or 0. It may be dead, or another's.
    public int guess() {
        reads = Math.min(reads, width) + 1;
        return reads <= width ? pages.unstamp(remembered[slot + reads - 1]) : 0;
    }

    /// Notes what the last read found instead.
    public void correct(int reference) {
        if (reads <= width) {
            remembered[slot + reads - 1] = pages.stamp(reference);
        }
    }

    /// Follows a cell that the key in hand has written elsewhere. If `old` is 0, the cell is new.
    public void onReplaced(int old, int reference) {
        for (int at = slot; at < slot + Math.min(reads, width); at++) {
            if ((int) remembered[at] == old) {
                remembered[at] = pages.stamp(reference);
                return;
            }
        }
    }

    @Override
    public void endKey() {
        for (int read = reads; read < width && remembered[slot + read] != 0; read++) {
            remembered[slot + read] = 0;
        }
        width = 0;
    }

    @Override
    public void expect(int[] keyHashes, int from, int keys) {
        long sum = 0;
        for (int i = 0; i < keys; i++) {
            int first = slotOf(keyHashes[from + i]);
            sum += remembered[first] + remembered[first + CELLS_PER_KEY - 1];
        }
        int found = 0;
        for (int i = 0; i < keys; i++) {
            int first = slotOf(keyHashes[from + i]);
            for (int read = 0; read < CELLS_PER_KEY; read++) {
                int reference = pages.unstamp(remembered[first + read]);
                if (reference != 0) {
                    cells[found++] = pages.address(reference);
                }
            }
        }
        for (int i = 0; i < found; i++) {
            sum += load(cells[i]) + Cell.keyLength(cells[i]);
        }
        for (int i = 0; i < found; i++) {
            long cell = cells[i];
            int size = Math.min(Cell.size(cell), MAX_LOADED_BYTES);
            for (int at = LINE_BYTES; at < size; at += LINE_BYTES) {
                sum += load(cell + at);
            }
            sum += load(cell + size - 1);
        }
        loaded = sum;
    }

    /// A writer's keys agree in the bits that pick lanes and bins, so those are mixed first.
    private int slotOf(int keyHash) {
        return ((keyHash * 0x9e3779b9) >>> shift) * CELLS_PER_KEY;
    }

    private static int load(long address) {
        return Memory.ALL.get(ValueLayout.JAVA_BYTE, address);
    }
}
