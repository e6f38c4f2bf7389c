package dev.tidewater.state.cache;

import dev.tidewater.core.log.Slice;
import dev.tidewater.state.memory.Cell;
import dev.tidewater.state.memory.CellIndex;
import dev.tidewater.state.memory.CellPrefetcher;
import dev.tidewater.state.memory.Memory;
import dev.tidewater.state.memory.Pages;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// One writer's cells in memory, and the totals that decide when to spill and evict. Event thread only.
///
/// A cell is *changed* while its epoch is its bin's, *frozen* from the end of that epoch until a flush has put it in
/// a file, and *clean* afterwards. A flush reads frozen cells from another thread, so their keys and values must
/// stay as and where they are; the others are overwritten in place.
final class CellTable {
    final Memory.Account memory;
    final Pages pages;
    final CellIndex index;
    final CellPrefetcher prefetcher;
    final Spill spill;

    private long pinnedBytes;
    /// Memory that has become useless since the cleaner's last sweep began.
    private long staleBytes;

    /// Restores add bins from other threads. Numbers are never reused, since a closed bin's cells linger.
    private final Map<Integer, CachedBin> bins = new ConcurrentHashMap<>();
    private final AtomicInteger lastNumber = new AtomicInteger();

    CellTable(Memory.Account memory) {
        this.memory = memory;
        pages = new Pages(memory);
        spill = new Spill(pages);
        index = new CellIndex(memory, pages);
        prefetcher = new CellPrefetcher(pages, limit());
    }

    CachedBin open(IntFunction<CachedBin> withNumber) {
        CachedBin bin = withNumber.apply(lastNumber.incrementAndGet());
        bins.put(bin.number, bin);
        return bin;
    }

    /// Null once the bin is closed.
    @Nullable
    CachedBin bin(int number) {
        return bins.get(number);
    }

    void forget(CachedBin bin) {
        bins.remove(bin.number);

        staleBytes += bin.memoryBytes;
    }

    void disownBins() {
        bins.values().forEach(CachedBin::disown);
    }

    long pinnedBytes() {
        return pinnedBytes;
    }

    long staleBytes() {
        return staleBytes;
    }

    void addStaleBytes(int bytes) {
        staleBytes += bytes;
    }

    void onSweepBegun() {
        staleBytes = 0;
    }

    long limit() {
        return Math.min(memory.limit(), Pages.MAX_BYTES);
    }

    /// Adds a clean cell in place of `old`, which may be 0, and returns its reference.
    int add(CachedBin bin, int hash, Slice key, Slice value, int old) {
        int size = Cell.size(key.length(), value.length());
        int reference = pages.allocate(size);
        long cell = pages.address(reference);
        Cell.create(cell, hash, bin.number, key);
        Cell.setValue(cell, value);
        bin.memoryBytes += size;
        if (old == 0) {
            index.add(hash, reference);
        } else {
            index.replace(hash, old, reference);
            staleBytes += kill(bin, pages.address(old));
        }
        return reference;
    }

    /// Takes a cell out of the index, and returns its size.
    int drop(@Nullable CachedBin bin, int reference) {
        long cell = pages.address(reference);
        index.remove(Cell.hashOf(cell), reference);
        return kill(bin, cell);
    }

    /// Copies a cell to the open page, and leaves the old bytes for any flush that is reading them.
    void move(CachedBin bin, int reference) {
        move(bin, reference, pages.allocate(Cell.size(pages.address(reference))));
    }

    /// Copies a changed cell to the batch that is to be spilled next.
    void moveOut(CachedBin bin, int reference) {
        int moved = spill.allocate(Cell.size(pages.address(reference)));
        move(bin, reference, moved);
        Cell.setFlags(pages.address(reference), Cell.DEAD);
        bin.spill(moved);
    }

    private void move(CachedBin bin, int reference, int moved) {
        long cell = pages.address(reference);
        MemorySegment.copy(Memory.ALL, cell, Memory.ALL, pages.address(moved), Cell.size(cell));
        index.replace(Cell.hashOf(cell), reference, moved);
        bin.onMoved(cell, moved);
        Cell.setFlags(cell, Cell.DEAD);
    }

    /// Keeps a fetched cell until it is read. Pins cannot be evicted, so beyond a share it only counts as used.
    void pin(long cell, int nowMs) {
        if (pinnedBytes > limit() / 2) {
            Cell.setFlags(cell, Cell.USED);
            return;
        }
        Cell.setFlags(cell, Cell.PINNED);
        Cell.setNote(cell, nowMs);
        pinnedBytes += Cell.size(cell);
    }

    /// Replaces a cell's flags, which ends any pin.
    void mark(long cell, int flags) {
        if ((Cell.flags(cell) & Cell.PINNED) != 0) {
            pinnedBytes -= Cell.size(cell);
        }
        Cell.setFlags(cell, flags);
    }

    /// Frees all memory. No flush may be running.
    void close() {
        index.close();
        spill.close();
        pages.close();
        memory.close();
    }

    private int kill(@Nullable CachedBin bin, long cell) {
        int size = Cell.size(cell);
        mark(cell, Cell.DEAD);
        if (bin != null) {
            bin.memoryBytes -= size;
        }
        return size;
    }
}
