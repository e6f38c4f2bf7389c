package dev.tidewater.api.guard;

import com.sun.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ForkJoinWorkerThread;

/// The threads of Java's pools, which run the parts of a parallel stream while a call waits for them.
final class Helpers {
    /// The processor time of each, at the last look.
    private Map<Long, Long> lastNs = Map.of();

    /// Whether a thread with this stack waits for a task, which one of them may be running.
    static boolean areAwaitedIn(StackTraceElement[] stack) {
        return CallWatch.passesThrough(stack, "java.util.concurrent.ForkJoinTask")
                || CallWatch.passesThrough(stack, "java.util.concurrent.CompletableFuture");
    }

    /// How much of a wait for them counts: as much as the busiest has run, since they may be starved. All of it does
    /// if none wants to run.
    long countedNs(long waitedNs, ThreadMXBean meter) {
        Map<Long, Long> nowNs = new HashMap<>();
        long mostNs = -1;
        for (Thread thread : platformThreads()) {
            if (thread instanceof ForkJoinWorkerThread) {
                long usedNs = meter.getThreadCpuTime(thread.threadId());
                nowNs.put(thread.threadId(), usedNs);
                if (thread.getState() == Thread.State.RUNNABLE && !isInNative(thread, meter)) {
                    mostNs = Math.max(mostNs, usedNs - lastNs.getOrDefault(thread.threadId(), usedNs));
                }
            }
        }
        lastNs = nowNs;
        return mostNs < 0 ? waitedNs : Math.min(waitedNs, mostNs);
    }

    /// It is then shown as runnable even while it sleeps.
    private static boolean isInNative(Thread thread, ThreadMXBean meter) {
        var info = meter.getThreadInfo(thread.threadId());
        return info != null && info.isInNative();
    }

    private static Thread[] platformThreads() {
        ThreadGroup root = Thread.currentThread().getThreadGroup();
        while (root.getParent() != null) {
            root = root.getParent();
        }
        Thread[] threads = new Thread[root.activeCount()];
        root.enumerate(threads);
        return threads;
    }
}
