package dev.tidewater.api.guard;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/// The job's own threads that were in its code before the try of a stuck input began. That input did not start their
/// work, so if it hangs behind one of them, it may be a good input.
final class EarlierTasks {
    static final EarlierTasks NONE = new EarlierTasks(Map.of());

    /// In this time a task of the call just before gets under way, and a short one ends.
    private static final Duration SETTLING = Duration.ofMillis(200);

    private static final Set<String> POOLS = Set.of(ThreadPoolExecutor.class.getName(), ForkJoinPool.class.getName());

    /// The processor time that each had used.
    private final Map<Thread, Long> usedNs;

    private EarlierTasks(Map<Thread, Long> usedNs) {
        this.usedNs = usedNs;
    }

    static EarlierTasks find() {
        long endNs = System.nanoTime() + SETTLING.toNanos();
        for (long leftNs; (leftNs = endNs - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(leftNs);
        }
        Map<Thread, Long> found = new HashMap<>();
        Thread.getAllStackTraces().forEach((thread, stack) -> {
            if (isInJob(stack)) {
                found.put(thread, usedNs(thread));
            }
        });
        Watchdog.watches().forEach(watch -> found.remove(watch.thread()));
        return new EarlierTasks(found);
    }

    /// One that is still in the job's code, and either takes a place in a pool or has computed for a tenth of the
    /// try's time. A library's thread that waits for work does neither.
    Optional<Thread> obstacle(long tryNs) {
        return usedNs.entrySet().stream()
                .filter(task -> {
                    StackTraceElement[] stack = task.getKey().getStackTrace();
                    return isInJob(stack)
                            && (Stream.of(stack).anyMatch(frame -> POOLS.contains(frame.getClassName()))
                                    || usedNs(task.getKey()) - task.getValue() > tryNs / 10);
                })
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /// Java's classes are in modules, and the engine's loader has a name.
    private static boolean isInJob(StackTraceElement[] stack) {
        return Stream.of(stack).anyMatch(frame -> frame.getModuleName() == null && frame.getClassLoaderName() == null);
    }

    private static long usedNs(Thread thread) {
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
    }
}
