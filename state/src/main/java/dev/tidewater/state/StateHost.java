package dev.tidewater.state;

import dev.tidewater.core.base.Clock;
import dev.tidewater.state.disk.DirectoryDisk;
import dev.tidewater.state.disk.Disk;
import dev.tidewater.state.disk.DiskCache;
import dev.tidewater.state.disk.LocalPieces;
import dev.tidewater.state.files.IndexPool;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.io.Scheduler;
import dev.tidewater.state.io.Scheduler.Pool;
import dev.tidewater.state.io.StoreQueue;
import dev.tidewater.state.io.SystemClock;
import dev.tidewater.state.io.ThreadScheduler;
import dev.tidewater.state.memory.Memory;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.StoreClient;
import dev.tidewater.state.upkeep.StoreRepairer;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.SplittableRandom;

/// What the writers of one process share: the memory budget, the local disk, the store and the I/O threads.
public final class StateHost implements AutoCloseable {
    public static final long MIN_MEMORY_BYTES = 1 << 20;

    private static final long TIDY_NS = 1_000_000_000;
    /// What uploads under way may have written and not yet synced.
    private static final long UPLOADS_BYTES = 256 << 20;

    private final Scheduler scheduler;
    private final Clock clock;
    private final Sizes sizes;
    private final SplittableRandom random;
    private final Memory memory;
    private final IndexPool indexes;
    private final DiskCache cache;
    private final StoreQueue queue;
    private final StoreClient client;
    private final LocalPieces localPieces;
    private final StoreRepairer repairer;
    private volatile boolean closed;

    /// Builds a host from its parts, for tests and simulations. With a scheduler that runs one task at a time, all
    /// that it does follows from `seed`, which must differ between hosts, and between restarts of one.
    public StateHost(
            String job,
            Disk disk,
            CheckpointStore store,
            long memoryBytes,
            Scheduler scheduler,
            Clock clock,
            Sizes sizes,
            long seed)
            throws IOException {
        this(
                job,
                disk,
                store,
                memoryBytes,
                scheduler,
                clock,
                sizes,
                new StoreQueue.Capacity(16, 8L * sizes.packBytes()),
                seed);
    }

    private StateHost(
            String job,
            Disk disk,
            CheckpointStore store,
            long memoryBytes,
            Scheduler scheduler,
            Clock clock,
            Sizes sizes,
            StoreQueue.Capacity capacity,
            long seed)
            throws IOException {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException(
                    "state needs at least " + MIN_MEMORY_BYTES + " bytes of memory, not " + memoryBytes);
        }
        this.scheduler = scheduler;
        this.clock = clock;
        this.sizes = sizes;
        random = new SplittableRandom(seed);
        memory = new Memory(memoryBytes);
        indexes = new IndexPool(memory, memoryBytes);
        cache = new DiskCache(disk, scheduler, clock, random.split());
        queue = new StoreQueue(scheduler, clock, capacity);
        client = new StoreClient(store, clock);
        localPieces = new LocalPieces(cache, job);
        repairer = new StoreRepairer(client, localPieces, queue, sizes, clock, new SplittableRandom(~seed));
        scheduler.schedule(Pool.UPKEEP, TIDY_NS, this::tidy);
    }

    /// Opens a host with its own threads. No other process may use `cacheDirectory`. The caller closes the store.
    ///
    /// @param job its id
    /// @param pageCacheBytes how much more of the machine's memory its files may take as page cache
    public static StateHost open(
            String job, Path cacheDirectory, CheckpointStore store, long memoryBytes, long pageCacheBytes)
            throws IOException {
        if (pageCacheBytes < UPLOADS_BYTES) {
            store.avoidPageCache();
        }
        return new StateHost(
                job,
                new DirectoryDisk(cacheDirectory, pageCacheBytes),
                store,
                memoryBytes,
                new ThreadScheduler(),
                new SystemClock(),
                Sizes.DEFAULT,
                StoreQueue.Capacity.ofThisProcess(),
                new SecureRandom().nextLong());
    }

    /// Starts one writer's state. `wakeup` is called from any thread when `doWork` has something to do.
    public synchronized Backend backend(long writer, Runnable wakeup) {
        cache.onNewWriter();
        Jobs jobs = new Jobs(scheduler, queue, clock, random.split(), wakeup);
        return new Backend(
                writer, jobs, queue, localPieces, client, repairer, memory.open(), indexes, sizes, random.split());
    }

    /// How much of the memory budget is in use.
    long memoryUsedBytes() {
        return memory.used();
    }

    /// What the system has had to give for it, free pages included.
    public long residentBytes() {
        return memory.residentBytes();
    }

    /// Changes the budget. Writers evict down to it, and each call returns what they have freed to the system.
    public void resize(long memoryBytes) {
        memory.resize(Math.max(memoryBytes, MIN_MEMORY_BYTES));
    }

    /// Close every backend first, or the memory is not returned.
    @Override
    public void close() throws IOException {
        closed = true;
        scheduler.close();
        memory.close();
        cache.disk.close();
    }

    private void tidy() {
        if (!closed) {
            cache.tidy(sizes.packBytes());
            scheduler.schedule(Pool.UPKEEP, TIDY_NS, this::tidy);
        }
    }
}
