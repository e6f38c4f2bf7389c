package dev.tidewater.state;

import dev.tidewater.core.state.Prefetcher;
import java.lang.foreign.ValueLayout;

/// Remembers the hashes of the cells that each key read last, and loads those cells into the processor's cache.
///
/// A lookup is a chain of cache misses: index slot, header, value. Java has no prefetch instruction, so each link is
/// followed for many cells in a loop of its own. Such loads do not depend on each other, and the processor overlaps
/// them. Keys that collide here, or change their habits, only lose that gain.
final class Habits implements Prefetcher {
    private static final int CELLS_PER_KEY = 4;
    private static final int MIN_KEYS = 1 << 16;
    private static final int MAX_KEYS = 1 << 20;
    private static final int MEMORY_PER_KEY = 2048;
    private static final int LINE_BYTES = 64;
    /// The processor streams the rest of a larger cell by itself.
    private static final int MAX_LOADED_BYTES = 2048;

    private final CellIndex index;
    private final Pages pages;
    /// For each slot of keys, its cells' hashes and then zeros.
    private final int[] remembered;
    private final int shift;
    private final int[] hashes = new int[MAX_EXPECTED * CELLS_PER_KEY];
    private final long[] cells = new long[hashes.length];
    private int next;
    private int end;

    @SuppressWarnings("unused") // Without a place for their results, the compiler would drop the loads.
    private long loaded;

    Habits(CellIndex index, Pages pages, long memoryBytes) {
        this.index = index;
        this.pages = pages;
        int keys = Integer.highestOneBit(Math.clamp(memoryBytes / MEMORY_PER_KEY, MIN_KEYS, MAX_KEYS));
        remembered = new int[keys * CELLS_PER_KEY];
        shift = Integer.numberOfLeadingZeros(keys) + 1;
    }

    @Override
    public void beginKey(int keyHash) {
        next = slotOf(keyHash);
        end = next + CELLS_PER_KEY;
    }

    void onRead(int cellHash) {
        if (next < end) {
            remembered[next++] = cellHash;
        }
    }

    @Override
    public void endKey() {
        while (next < end) {
            remembered[next++] = 0;
        }
    }

    @Override
    public void expect(int[] keyHashes, int from, int keys) {
        long sum = 0;
        for (int i = 0; i < keys; i++) {
            sum += remembered[slotOf(keyHashes[from + i])];
        }
        int count = 0;
        for (int i = 0; i < keys; i++) {
            int slot = slotOf(keyHashes[from + i]);
            for (int at = 0; at < CELLS_PER_KEY && remembered[slot + at] != 0; at++) {
                hashes[count++] = remembered[slot + at];
            }
        }
        for (int i = 0; i < count; i++) {
            sum += index.firstEntry(hashes[i]);
        }
        int found = 0;
        for (int i = 0; i < count; i++) {
            int reference = index.guess(hashes[i]);
            if (reference != 0) {
                cells[found++] = pages.address(reference);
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
