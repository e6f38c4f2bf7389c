package dev.tidewater.internal.guard;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/// Keeps a worker's other threads out of the job's code while a stuck input's try begins, and for as long as that has
/// tasks of its own under way. So a task that runs when the try hangs is either its own, or known to be in doubt.
public final class LoneTry implements AutoCloseable {
    private static final Duration LOOK = Duration.ofMillis(10);
    /// How long it waits for the duty cycles that are under way.
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    /// In this time the try starts its first tasks, and most good inputs get through.
    private static final Duration SHORTEST = EarlierTasks.SETTLING.plusMillis(500);
    /// A call that waits for its task uses up its time at half the rate.
    private static final Duration LONGEST =
            Limits.GENEROUS.time().multipliedBy(2).plusSeconds(5);

    private final Guard guard;
    private final JobProcess process;
    private final long endNs = System.nanoTime() + LONGEST.toNanos();

    private volatile long reviewNs = endNs;
    private volatile boolean isAlone = true;

    private LoneTry(Guard guard, JobProcess process) {
        this.guard = guard;
        this.process = process;
    }

    /// For the thread that has [Guard#takeTurn], in its own duty cycle. Returns null outside a worker.
    public static @Nullable LoneTry begin(Guard guard) {
        JobProcess process = guard.process;
        if (process == null) {
            return null;
        }
        LoneTry lone = new LoneTry(guard, process);
        process.loneTry = lone;
        long giveUpNs = System.nanoTime() + PATIENCE.toNanos();
        while (lone.isAlone && process.cycles.get() > 1) {
            LockSupport.parkNanos(LOOK.toNanos());
            if (System.nanoTime() - giveUpNs >= 0) {
                lone.isAlone = false;
            }
        }
        lone.reviewNs = System.nanoTime() + SHORTEST.toNanos();
        return lone;
    }

    /// Waits until a worker's thread may run a duty cycle. [#endCycle] has to follow.
    public static void beginCycle(Guard own) {
        JobProcess process = own.process;
        while (process != null) {
            process.cycles.incrementAndGet(); // It comes first, so that a try which begins now sees it.
            LoneTry lone = process.loneTry;
            if (lone == null || !lone.isAlone) {
                return;
            }
            process.cycles.decrementAndGet();
            while (lone.holdsOthers()) {
                own.timedNs = System.nanoTime(); // The wait has a limit, so the thread must not be taken for dead.
                LockSupport.parkNanos(LOOK.toNanos());
            }
        }
    }

    public static void endCycle(Guard own) {
        JobProcess process = own.process;
        if (process != null) {
            process.cycles.decrementAndGet();
        }
    }

    private synchronized boolean holdsOthers() {
        long nowNs = System.nanoTime();
        if (isAlone && nowNs - reviewNs >= 0) {
            reviewNs = nowNs + EarlierTasks.SETTLING.toNanos();
            EarlierTasks earlier = guard.earlierTasks;
            if (nowNs - endNs >= 0 || (earlier != null && !earlier.seesOnlyLaterOnes())) {
                isAlone = false;
            }
        }
        return isAlone;
    }

    /// Whether no other call has run since the try began.
    boolean isAlone() {
        return isAlone;
    }

    @Override
    public void close() {
        process.loneTry = null;
        isAlone = false;
    }
}
