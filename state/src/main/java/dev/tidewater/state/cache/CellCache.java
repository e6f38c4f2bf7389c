package dev.tidewater.state.cache;

import dev.tidewater.core.state.Prefetcher;
import dev.tidewater.state.disk.Disk;
import dev.tidewater.state.files.BinFiles;
import dev.tidewater.state.files.Flusher;
import dev.tidewater.state.files.Run;
import dev.tidewater.state.format.Shard;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.memory.Memory;
import java.util.List;
import java.util.function.Consumer;

/// One writer's cells in memory, in front of its bins' files. Event thread only, unless a method says otherwise.
public final class CellCache {
    private final CellTable table;
    private final WriteBack writeBack;
    private final PageCleaner cleaner;
    private final Warmer warmer;
    private final ColdReads reads;

    /// @param closeFiles is given a closed bin's files, on the flusher's thread
    public CellCache(Jobs jobs, Memory.Account memory, Disk disk, Flusher flusher, Consumer<BinFiles> closeFiles) {
        table = new CellTable(memory);
        writeBack = new WriteBack(jobs, flusher, table, closeFiles);
        cleaner = new PageCleaner(table, writeBack, jobs.clock);
        warmer = new Warmer(jobs, table, cleaner);
        reads = new ColdReads(jobs, disk, table);
    }

    /// Any thread may call it.
    public CachedBin open(BinFiles files) {
        return table.open(number -> new CachedBin(number, files, table, writeBack, reads));
    }

    /// How much of a restore's newest runs it will push other cells out for. Any thread may call it.
    public long urgentWarmingBytes() {
        return table.limit() / 8;
    }

    /// See [Warmer#warmNewest].
    public void warmNewest(CachedBin bin, List<Shard<Run>> newest) {
        warmer.warmNewest(bin, newest);
    }

    /// See [Warmer#warm].
    public void warm(CachedBin bin) {
        warmer.warm(bin);
    }

    /// See [WriteBack#flush].
    public void flush(List<CachedBin> bins, Runnable then) {
        writeBack.flush(bins, then);
    }

    public Prefetcher prefetcher() {
        return table.prefetcher;
    }

    public long coldReadBytes() {
        return reads.heapBytes();
    }

    public boolean doWork() {
        reads.dispatch();
        boolean worked = writeBack.doWork();
        worked |= cleaner.doWork();
        worked |= warmer.doWork();
        return worked;
    }

    /// Pinned cells do not count, since only more input releases them.
    public boolean isFull() {
        long limit = table.limit();
        return (table.memory.used() > limit && table.pages.bytes() - table.pinnedBytes() > limit / 4)
                || writeBack.isOverrun();
    }

    /// Has all bins refuse further use. Returns what frees the memory, to be run on any thread once no flush reads it.
    public Runnable stop() {
        table.disownBins();
        return table::close;
    }
}
