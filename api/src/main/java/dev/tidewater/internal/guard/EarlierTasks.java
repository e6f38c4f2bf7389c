package dev.tidewater.internal.guard;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What other calls may have left in the way of a stuck input's try. If it hangs beside any of that, it may be a good
/// input. Nothing shows what an idle thread holds, so that counts too.
final class EarlierTasks {
    /// In this time a task of the call just before gets under way, and a short one ends.
    static final Duration SETTLING = Duration.ofMillis(200);

    /// A thread can leave the job's code, or end, and still hold one of these.
    private static final Set<Class<?>> LOCKS =
            Set.of(ReentrantLock.class, ReentrantReadWriteLock.class, StampedLock.class, Semaphore.class);

    private final List<Thread> earlier;

    private EarlierTasks() {
        this.earlier = tasks();
    }

    static EarlierTasks find() {
        long endNs = System.nanoTime() + SETTLING.toNanos();
        for (long leftNs; (leftNs = endNs - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(leftNs);
        }
        return new EarlierTasks();
    }

    /// Whether some threads are in the job's code, and none of them was before the try.
    boolean seesOnlyLaterOnes() {
        List<Thread> present = tasks();
        return !present.isEmpty() && present.stream().noneMatch(earlier::contains);
    }

    /// Names a thread that was in the job's code before the try and still is, or else a lock's holder. Any thread there
    /// counts once other calls have run beside the try, which a [LoneTry] allows only while that has no task.
    Optional<String> obstacle(Thread hung, @Nullable JobProcess process) {
        LoneTry lone = process == null ? null : process.loneTry;
        boolean hasHadCompany = lone != null && !lone.isAlone();
        return tasks().stream()
                .filter(task -> hasHadCompany || earlier.contains(task))
                .map(Thread::getName)
                .findFirst()
                .or(() -> Optional.ofNullable(LockSupport.getBlocker(hung))
                        .map(blocker -> blocker.getClass().getNestHost())
                        .filter(LOCKS::contains)
                        .map(lock -> "that holds its " + lock.getSimpleName()));
    }

    private static List<Thread> tasks() {
        Map<Thread, StackTraceElement[]> stacks = new HashMap<>(Thread.getAllStackTraces());
        Watchdog.watches().forEach(watch -> stacks.remove(watch.thread()));
        stacks.values().removeIf(stack -> !isInJob(stack));
        return List.copyOf(stacks.keySet());
    }

    /// Java's classes are in modules, and the engine's loader has a name.
    private static boolean isInJob(StackTraceElement[] stack) {
        return Stream.of(stack).anyMatch(frame -> frame.getModuleName() == null && frame.getClassLoaderName() == null);
    }
}
