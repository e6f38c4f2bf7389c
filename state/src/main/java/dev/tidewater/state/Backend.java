package dev.tidewater.state;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Prefetcher;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.state.StoreNotice;
import dev.tidewater.core.state.SuspectFile;
import dev.tidewater.state.cache.CachedBin;
import dev.tidewater.state.cache.CellTable;
import dev.tidewater.state.cache.Cleaner;
import dev.tidewater.state.cache.ColdReads;
import dev.tidewater.state.cache.Preload;
import dev.tidewater.state.cache.Warmer;
import dev.tidewater.state.files.BinFiles;
import dev.tidewater.state.files.Copier;
import dev.tidewater.state.files.Flusher;
import dev.tidewater.state.files.Restore;
import dev.tidewater.state.files.Storage;
import dev.tidewater.state.files.Upload;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.io.Scheduler;
import dev.tidewater.state.io.Scheduler.Pool;
import dev.tidewater.state.memory.Headroom;
import dev.tidewater.state.upkeep.Mender;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// One writer's state. Its futures complete only inside [#doWork].
public final class Backend implements StateBackend, AutoCloseable {
    /// Each changed cell takes 8 bytes of heap, and as much again while it is flushed.
    private static final int MAX_CHANGED_CELLS = 4 << 20;
    private static final int BINS_PER_SPILL = 4096;

    private final long writer;
    private final Scheduler scheduler;
    private final Storage storage;
    private final Mender mender;
    private final Jobs jobs;
    private final CellTable table;
    private final Cleaner cleaner;
    private final Warmer warmer;
    private final Headroom headroom;
    private final ColdReads reads;

    Backend(long writer, Scheduler scheduler, Storage storage, Mender mender) {
        this.writer = writer;
        this.scheduler = scheduler;
        this.storage = storage;
        this.mender = mender;
        jobs = storage.jobs;
        table = new CellTable(storage.memory);
        cleaner = new Cleaner(table, jobs.clock);
        warmer = new Warmer(jobs, table, cleaner);
        headroom = new Headroom(jobs, storage.memory);
        reads = new ColdReads(jobs, storage.cache.disk, table);
    }

    @Override
    public BinState empty(LaneId lane, int bin) {
        return table.open(new BinFiles(lane, bin, storage.randomLong(), storage), reads);
    }

    @Override
    public CompletableFuture<List<Restored>> restore(LaneId lane, CheckpointId from, BinSet bins, Urgency urgency) {
        CompletableFuture<List<Restored>> result = new CompletableFuture<>();
        if (urgency == Urgency.NOW) {
            storage.remote.rightOfWay.claim(() -> !result.isDone() && !jobs.isClosed());
        }
        jobs.start(Pool.STORE_READ, new Restore(storage, lane, from, bins, result, (files, extras) -> {
            List<CachedBin> opened =
                    files.stream().map(each -> table.open(each, reads)).toList();
            copyAndWarm(opened.stream().filter(CachedBin::isWarming).toList(), urgency);
            List<Restored> restored = IntStream.range(0, opened.size())
                    .mapToObj(i -> new Restored(files.get(i).bin, opened.get(i), extras.get(i)))
                    .toList();
            jobs.post(() -> {
                if (!result.complete(restored)) {
                    opened.forEach(CachedBin::close);
                }
            });
        }));
        return result;
    }

    /// The bins that were restored along with it share its files, and are hurried too.
    @Override
    public void hurry(BinState state) {
        Copier.Copy copy = ((CachedBin) state).files.copy;
        if (copy != null) {
            copy.hurry();
        }
    }

    @Override
    public CompletableFuture<Void> checkpoint(LaneId lane, CheckpointId id, List<Capture> bins) {
        if (id.writer() != writer) {
            throw new IllegalArgumentException("writer " + writer + " cannot write " + id);
        }
        CompletableFuture<Void> done = new CompletableFuture<>();
        List<Capture> captures = List.copyOf(bins);
        List<Flusher.Frozen> frozen = new ArrayList<>();
        for (Capture capture : captures) {
            ((CachedBin) capture.state()).freezeInto(frozen);
        }
        flush(frozen, () -> {
            List<Upload.Snapshot> snapshots = new ArrayList<>();
            for (Capture capture : captures) {
                BinFiles files = ((CachedBin) capture.state()).files;
                snapshots.add(new Upload.Snapshot(files, files.heldTree(), capture.extra()));
            }
            new Upload(storage, lane, id, snapshots, done).start();
        });
        return done;
    }

    @Override
    public double checkpointStretch() {
        return storage.remote.congestion.stretch();
    }

    @Override
    public void heed(StoreNotice notice) {
        if (notice.whole()) {
            storage.cache.onStoreWhole();
        }
        mender.ask(notice.damaged());
    }

    @Override
    public List<SuspectFile> suspects() {
        return storage.remote.suspects();
    }

    @Override
    public Prefetcher prefetcher() {
        return table.habits;
    }

    @Override
    public long diskBytes() {
        return storage.cache.capacityBytes();
    }

    /// Zero or less lifts the limit.
    @Override
    public void setCopyRate(long bytesPerSecond) {
        storage.copier.rate.setRate(bytesPerSecond);
    }

    @Override
    public boolean doWork() {
        if (jobs.isClosed()) {
            return false;
        }
        boolean worked = jobs.takeResults();
        reads.dispatch();
        headroom.watch();
        worked |= spill();
        worked |= cleaner.doWork();
        worked |= warmer.doWork();
        return worked;
    }

    /// Pinned cells do not count, since only more input releases them.
    @Override
    public boolean isFull() {
        long limit = table.limit();
        return (table.memory.used() > limit && table.pages.bytes() - table.pinnedBytes > limit / 4)
                || table.changedCells > 2L * MAX_CHANGED_CELLS;
    }

    @Override
    public long coldReadBytes() {
        return reads.heapBytes();
    }

    @Override
    public @Nullable String trouble() {
        return jobs.trouble();
    }

    /// Stops all work, checkpoints included, and frees the memory. The writer's files stay in the cache for a while.
    @Override
    public void close() {
        if (!jobs.isClosed()) {
            jobs.close();
            table.disownBins();
            scheduler.schedule(
                    Pool.FLUSH,
                    0,
                    () -> storage.flusher.whenStopped(() -> {
                        storage.close();
                        table.close();
                    }));
        }
    }

    private void copyAndWarm(List<CachedBin> bins, Urgency urgency) {
        if (bins.isEmpty()) {
            return;
        }
        Copier.Copy copy =
                storage.copier.plan(bins.stream().map(bin -> bin.files).toList(), urgency == Urgency.NOW, () -> {
                    for (CachedBin bin : bins) {
                        if (bin.damage() == null) {
                            bin.files.copy = null;
                            warmer.warm(bin);
                            storage.merger.consider(bin.files);
                        }
                    }
                    jobs.wake();
                });
        bins.forEach(bin -> bin.files.copy = copy);
        if (copy.isUrgent() && !copy.goesFirst()) {
            // The copy would take the disk and the network from it, and no output waits for the copy.
            new Preload(storage, table, bins, table.limit() / 8, copy::start).start();
        } else {
            copy.start();
        }
    }

    /// Writes out the cold cells that the cleaner has gathered, and whole bins' changes if their lists grow too long.
    private boolean spill() {
        if (table.spill.isDue(table.memory.used(), table.limit())) {
            table.spill.submit(storage.flusher, jobs);
        }
        if (table.changedCells <= MAX_CHANGED_CELLS || table.flushesStarted - table.flushesDone > 1) {
            return false;
        }
        List<Flusher.Frozen> frozen = new ArrayList<>();
        for (int i = 0; i < BINS_PER_SPILL && !table.changedBins.isEmpty(); i++) {
            CachedBin bin = table.changedBins.removeFirst();
            if (bin.onUnlisted()) {
                bin.freezeInto(frozen);
            }
        }
        flush(frozen, () -> {});
        return true;
    }

    private void flush(List<Flusher.Frozen> frozen, Runnable then) {
        table.spill.submit(storage.flusher, jobs);
        long number = ++table.flushesStarted;
        storage.flusher.flush(frozen, table.pages.addresses(), () -> {
            long bytes = frozen.stream().mapToLong(each -> each.changes().bytes).sum();
            jobs.post(() -> {
                table.flushesDone = number;
                table.frozenBytes -= bytes;
            });
            then.run();
        });
    }
}
