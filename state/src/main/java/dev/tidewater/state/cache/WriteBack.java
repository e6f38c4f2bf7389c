package dev.tidewater.state.cache;

import dev.tidewater.core.state.CellSearch;
import dev.tidewater.state.files.BinFiles;
import dev.tidewater.state.files.Flusher;
import dev.tidewater.state.files.TreeScan;
import dev.tidewater.state.io.Jobs;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/// Counts one writer's changed cells, and hands them to the [Flusher]: for a checkpoint, when they have gone cold, or
/// when their lists grow too long. Event thread only.
final class WriteBack {
    /// Each changed cell takes 8 bytes of heap, and as much again while it is flushed.
    private static final int MAX_CHANGED_CELLS = 4 << 20;

    private static final int BINS_PER_SPILL = 4096;

    private final Jobs jobs;
    private final Flusher flusher;
    private final CellTable table;
    private final Consumer<BinFiles> closeFiles;
    /// The open bins that may have changed cells, oldest first.
    private final SequencedSet<CachedBin> changedBins = new LinkedHashSet<>();

    /// What the scans of its bins have found, and nobody has taken yet.
    private final AtomicLong scannedBytes = new AtomicLong();

    private long changedCells;
    private long frozenBytes;
    private long flushesStarted;
    private long flushesDone;

    WriteBack(Jobs jobs, Flusher flusher, CellTable table, Consumer<BinFiles> closeFiles) {
        this.jobs = jobs;
        this.flusher = flusher;
        this.table = table;
        this.closeFiles = closeFiles;
    }

    void onFirstChange(CachedBin bin) {
        changedBins.add(bin);
    }

    void addChangedCells(int count) {
        changedCells += count;
    }

    /// A checkpoint that has captured the bin still needs its tree.
    void onClosed(CachedBin bin) {
        changedBins.remove(bin);
        flusher.afterFlushes(() -> closeFiles.accept(bin.files));
    }

    /// The memory of the cells that flushes have yet to write.
    long frozenBytes() {
        return frozenBytes;
    }

    long flushesStarted() {
        return flushesStarted;
    }

    long flushesDone() {
        return flushesDone;
    }

    boolean isOverrun() {
        return changedCells > 2L * MAX_CHANGED_CELLS;
    }

    boolean doWork() {
        if (table.spill.isDue(table.memory.used(), table.limit())) {
            table.spill.submit(flusher, jobs);
        }
        if (changedCells <= MAX_CHANGED_CELLS || flushesStarted - flushesDone > 1) {
            return false;
        }
        List<CachedBin> bins = new ArrayList<>();
        while (bins.size() < BINS_PER_SPILL && !changedBins.isEmpty()) {
            bins.add(changedBins.removeFirst());
        }
        flush(bins, () -> {});
        return true;
    }

    /// Flushes a bin, and then scans its files.
    TreeScan scan(CachedBin bin, CellSearch.Filter filter) {
        TreeScan scan = new TreeScan(bin.files, jobs, scannedBytes, filter);
        flush(List.of(bin), scan::start);
        return scan;
    }

    /// Flushes a bin, and then has all of its runs merged away.
    void compact(CachedBin bin) {
        flush(List.of(bin), flusher.compactionOf(bin.files));
    }

    /// Ends the bins' epochs. See [Flusher#flush] for `then`.
    void flush(List<CachedBin> bins, Runnable then) {
        List<Flusher.Frozen> frozen = new ArrayList<>();
        bins.forEach(bin -> bin.freezeInto(frozen));
        long bytes = frozen.stream().mapToLong(each -> each.changes().bytes).sum();
        frozenBytes += bytes;
        table.spill.submit(flusher, jobs);
        long number = ++flushesStarted;
        flusher.flush(frozen, table.pages.addresses(), () -> {
            jobs.post(() -> {
                flushesDone = number;
                frozenBytes -= bytes;
            });
            then.run();
        });
    }
}
