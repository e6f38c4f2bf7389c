package dev.tidewater.state.io;

import static java.util.Objects.requireNonNull;

import dev.tidewater.state.io.Scheduler.Pool;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A pool of daemon threads for each kind of work. Idle threads end.
public final class ThreadScheduler implements Scheduler {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduler.class);

    private final Map<Pool, ThreadPoolExecutor> pools = new EnumMap<>(Pool.class);
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, daemons().name("state-timer").factory(), new ThreadPoolExecutor.DiscardPolicy());

    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
    public ThreadScheduler() {
        int cores = Runtime.getRuntime().availableProcessors();
        for (Pool pool : Pool.values()) {
            int threads = switch (pool) {
                case DISK_READ -> Math.max(16, cores);
                case STORE -> 0;
                case FLUSH -> Math.max(2, cores / 2);
                case UPKEEP -> Math.max(2, cores / 4);
                case TRANSFER -> Math.min(4 * cores, 16);
            };
            // Dozens of equals would leave an event loop too little of a core for its own keys.
            int priority = switch (pool) {
                case DISK_READ -> Thread.NORM_PRIORITY;
                case FLUSH, UPKEEP -> Thread.MIN_PRIORITY + 1;
                case STORE, TRANSFER -> Thread.MIN_PRIORITY;
            };
            String name = "state-" + pool.name().toLowerCase(Locale.ROOT).replace('_', '-') + "-";
            ThreadPoolExecutor executor = new ThreadPoolExecutor(
                    threads,
                    pool == Pool.STORE ? Integer.MAX_VALUE : threads,
                    30,
                    TimeUnit.SECONDS,
                    pool == Pool.STORE ? new SynchronousQueue<>() : new LinkedBlockingQueue<>(),
                    daemons().name(name, 0).priority(priority).factory(),
                    new ThreadPoolExecutor.DiscardPolicy());
            executor.allowCoreThreadTimeOut(true);
            pools.put(pool, executor);
        }
    }

    /// A thread may be started from within job code, and must not take on that code's context class loader.
    private static Thread.Builder.OfPlatform daemons() {
        return Thread.ofPlatform().daemon().inheritInheritableThreadLocals(false);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Handing a task to its pool cannot fail.
    public void schedule(Pool pool, long delayNs, Runnable task) {
        Executor executor = requireNonNull(pools.get(pool));
        if (delayNs <= 0) {
            executor.execute(task);
        } else {
            timer.schedule(() -> executor.execute(task), delayNs, TimeUnit.NANOSECONDS);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        pools.values().forEach(ThreadPoolExecutor::shutdown);
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
        try {
            for (Map.Entry<Pool, ThreadPoolExecutor> pool : pools.entrySet()) {
                if (!pool.getValue().awaitTermination(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                    LOG.warn("State work of kind {} is stuck, and is left behind", pool.getKey());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
