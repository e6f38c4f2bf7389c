package dev.tidewater.node.worker;

import com.sun.management.OperatingSystemMXBean;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.context.WorkerSettings;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import java.lang.management.ManagementFactory;
import java.util.List;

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

    /// A lane's agendas may borrow as much again, and a source's also keep a closing's timers, with their index.
    private static final long SHARES_PER_SOURCE_LANE = 24;
    private static final long SHARES_PER_EXCHANGE_LANE = 6;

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
        long heap = Math.min(total / 3, (threads + 1) * MOST_HEAP_PER_THREAD);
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

    /// What a lane's timers and waiting records may take. Where lanes are few, each has more of a closing's timers, and
    /// those beyond this limit are kept in pages. A writer may come to hold every lane.
    int agendaBytes(List<Stage> stages) {
        long shares = stages.stream()
                .mapToLong(stage -> stage.lanes()
                        * (stage.kind() == Stage.Kind.EXCHANGE ? SHARES_PER_EXCHANGE_LANE : SHARES_PER_SOURCE_LANE))
                .sum();
        int least = WorkerSettings.DEFAULT.agendaBytes();
        return Math.clamp(heapBytes / threads / shares, least, 4 * least);
    }

    /// What one writer may keep of the output of the bins that it follows.
    long heldBytes() {
        return Math.min(heapBytes / threads / 6, 128 * MIB);
    }
}
