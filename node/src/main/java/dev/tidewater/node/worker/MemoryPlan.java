package dev.tidewater.node.worker;

import com.sun.management.OperatingSystemMXBean;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import java.lang.management.ManagementFactory;

/// How a worker's memory is divided between the heap, the state cache and the JVM itself.
public record MemoryPlan(int threads, long totalBytes, long heapBytes, long cacheBytes) {
    private static final long MIB = 1 << 20;
    /// Classes, compiled code and the compiler's own memory.
    private static final long JVM_BYTES = 132 * MIB;
    /// Buffers for the network and the disk.
    private static final long BUFFER_BYTES_PER_THREAD = 14 * MIB;
    /// The kernel's page tables and files count against a container too.
    private static final long KERNEL_SHARE = 128;

    private static final long LEAST_HEAP_PER_THREAD = 48 * MIB;
    private static final long MOST_HEAP_PER_THREAD = 512 * MIB;

    /// What an idle worker has on its heap: classes' data, clients and buffers.
    private static final long FIXED_HEAP_BYTES = 24 * MIB;

    /// A bin's objects and those of its files take about 6 KiB, and the collector needs room beside them. See
    /// `journal/many-bins.md`.
    private static final long HEAP_PER_BIN = 10 << 10;
    /// The usual heap has room for so many.
    private static final int FEW_BINS = 8_192;
    /// The most that a worker is taken to read, where the settings do not say how many workers there are.
    private static final int LANES_PER_WORKER = 4;

    public static MemoryPlan of(Config config) {
        long total =
                config.find(Setting.WORKER_MEMORY).orElseGet(() -> Math.max(Setting.LEAST_MEMORY, machineBytes() / 2));
        int most = (int) (total / 3 / LEAST_HEAP_PER_THREAD);
        int threads = config.find(Setting.THREADS)
                .orElse(Math.min(most, Runtime.getRuntime().availableProcessors()));
        if (threads > most) {
            throw new UserError("%d threads need a worker-memory of at least %dm. Raise it, or use at most %d."
                    .formatted(threads, threads * 3L * LEAST_HEAP_PER_THREAD / MIB, most));
        }
        return of(threads, total, likelyBins(config));
    }

    /// Very many bins enlarge the heap, by up to a third of what the cache would have had.
    static MemoryPlan of(int threads, long total, long bins) {
        MemoryPlan usual = withHeap(threads, total, Math.min(total / 3, (threads + 1) * MOST_HEAP_PER_THREAD));
        long more = Math.min((bins - FEW_BINS) * HEAP_PER_BIN, usual.cacheBytes / 3);
        return more > 0 ? withHeap(threads, total, usual.heapBytes + more) : usual;
    }

    /// That a worker owns or stands by for.
    private static long likelyBins(Config config) {
        int workers = Math.max(config.get(Setting.EXPECTED_WORKERS), config.get(Setting.LANES) / LANES_PER_WORKER);
        return (long) config.get(Setting.BINS) * Math.min(1 + config.get(Setting.STANDBYS), workers) / workers;
    }

    private static MemoryPlan withHeap(int threads, long total, long heap) {
        long overhead =
                JVM_BYTES + threads * BUFFER_BYTES_PER_THREAD + total / KERNEL_SHARE + collectorBytes(heap, threads);
        return new MemoryPlan(threads, total, heap, total - heap - overhead);
    }

    /// The collector's tables. A worker with ZGC also has more threads that compile.
    private static long collectorBytes(long heap, int threads) {
        return usesZgc(heap, threads) ? 40 * MIB + heap / 10 : heap / 16;
    }

    /// ZGC needs more spare heap than a small worker has.
    public boolean usesZgc() {
        return usesZgc(heapBytes, threads);
    }

    private static boolean usesZgc(long heap, int threads) {
        return heap >= Math.min(threads + 1, 4) * (128 * MIB);
    }

    /// What the cache may take while the rest of the process takes this much. The margin is for the kernel's share,
    /// and for what comes faster than the cache can give way.
    long cacheBytesBeside(long otherBytes) {
        return Math.clamp(totalBytes - otherBytes - 4 * MIB - totalBytes / 24, cacheBytes / 2, cacheBytes);
    }

    /// The machine's memory, or its container's.
    public static long machineBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    /// What files may take of the page cache: half of the memory that the worker leaves free.
    long pageCacheBytes() {
        return Math.max(0, machineBytes() - totalBytes) / 2;
    }

    /// What a writer's buffers share. Their limits add up to about half of it, since arrays grow by doubling, a
    /// checkpoint copies agendas, and the collector is slow in a heap that is nearly full.
    private long writerBytes() {
        return (heapBytes - FIXED_HEAP_BYTES) / threads;
    }

    /// What one writer's timers, open windows and waiting records may take. The rest is kept among its cells.
    int agendaBytes() {
        return (int) (writerBytes() / 5);
    }

    /// What one writer may keep of the output of the bins that it follows.
    long heldBytes() {
        return Math.min(writerBytes() / 7, 128 * MIB);
    }

    /// What one writer may have sent that is not acknowledged yet.
    long backlogBytes() {
        return writerBytes() / 12;
    }

    /// What one writer may fetch ahead.
    long fetchBytes() {
        return Math.min(writerBytes() / 12, 16 * MIB);
    }
}
