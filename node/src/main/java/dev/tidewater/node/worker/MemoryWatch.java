package dev.tidewater.node.worker;

import dev.tidewater.internal.guard.Guard;
import dev.tidewater.state.StateHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/// Shrinks the state cache when the rest of the process takes more than [MemoryPlan] allowed it. What the compiler,
/// the collector and a job's own libraries take cannot be known in advance, and a container kills for it.
final class MemoryWatch implements Runnable {
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final String ANONYMOUS = "RssAnon:";
    private static final Duration INTERVAL = Duration.ofMillis(100);

    private final MemoryPlan plan;
    private final List<StateHost> caches = new ArrayList<>();
    private volatile int layouts = 1;

    private MemoryWatch(MemoryPlan plan) {
        this.plan = plan;
    }

    /// Has a cache share the budget evenly with any other, until the result is closed.
    synchronized AutoCloseable add(StateHost cache) {
        caches.add(cache);
        layouts = caches.size();
        return () -> remove(cache);
    }

    private synchronized void remove(StateHost cache) {
        caches.remove(cache);
        layouts = Math.max(1, caches.size());
    }

    /// How many share the memory. Each has one cache.
    int layouts() {
        return layouts;
    }

    private synchronized long residentBytes() {
        return caches.stream().mapToLong(StateHost::residentBytes).sum();
    }

    private synchronized void share(long cacheBytes) {
        caches.forEach(cache -> cache.resize(cacheBytes / caches.size()));
    }

    /// Only Linux says what a process holds. The heap has a guard of its own, against an input that would fill it.
    static MemoryWatch start(MemoryPlan plan) {
        MemoryWatch watch = new MemoryWatch(plan);
        Guard.prepare();
        if (Files.exists(STATUS)) {
            Thread.ofPlatform().daemon().name("memory-watch").start(watch);
        }
        return watch;
    }

    @Override
    public void run() {
        long cacheBytes = plan.cacheBytes();
        long sharedHeapBytes = sharedHeapBytes();
        try {
            while (true) {
                try {
                    long others = anonymousBytes() - residentBytes() + sharedHeapBytes;
                    // What was needed once will be again, so the cache takes a minute to grow back.
                    cacheBytes = Math.min(plan.cacheBytesBeside(others), cacheBytes + plan.cacheBytes() / 1024);
                    share(cacheBytes);
                } catch (OutOfMemoryError _) {
                    // An input may be filling the heap. If the heap stays full, the writers end the process.
                }
                Thread.sleep(INTERVAL);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// ZGC's heap is shared memory, and is all taken from the start. Any other is anonymous. `java-options` may have
    /// replaced the plan's collector and heap, so it asks the JVM.
    private static long sharedHeapBytes() {
        boolean isZgc = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .anyMatch(collector -> collector.getName().startsWith("ZGC"));
        return isZgc ? Runtime.getRuntime().maxMemory() : 0;
    }

    private static long anonymousBytes() throws IOException {
        return Files.readAllLines(STATUS).stream()
                .filter(line -> line.startsWith(ANONYMOUS))
                .mapToLong(line -> Long.parseLong(line.substring(ANONYMOUS.length(), line.length() - 2)
                                .strip())
                        << 10)
                .sum();
    }
}
