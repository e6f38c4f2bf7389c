package dev.tidewater.api.guard;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.BooleanSupplier;

/// Follows one [Guard]'s present call, and stops it if it runs too long or fills the heap.
///
/// Only the call's own doing counts as time: its thread's processor time in user mode, and half of what it spends
/// asleep. A paused process, a starved thread and a slow disk add nothing.
final class CallWatch {
    /// The most that one look adds, in case a virtual machine was frozen and its clocks have jumped.
    private static final long MOST_NS_PER_LOOK = 10 * Watchdog.TICK.toNanos();
    /// A class that is stopped while it initialises is of no use to any later input.
    private static final double INITIALISER_STRETCH = 2.5;

    /// A call that lasts so many times its limit swallows every stop, and its worker had better be evicted.
    private static final int UNSTOPPABLE_STRETCH = 3;

    private static final String STATE = "dev.tidewater.state.";
    private static final String FORK_JOIN = "java.util.concurrent.ForkJoin";

    /// Loaded only once a call has been long.
    private static final class Meters {
        static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    }

    private final Guard guard;
    private final Patience patience;
    private long call;
    private int looks;
    private long userNs;
    private long spentNs;
    private long allocatedBefore;
    private boolean isHungry;

    CallWatch(Guard guard, Patience patience) {
        this.guard = guard;
        this.patience = patience;
    }

    /// Loads what it takes to follow and stop a call.
    static void prepare() {
        long self = Thread.currentThread().threadId();
        Meters.THREADS.getThreadUserTime(self);
        Meters.THREADS.getThreadAllocatedBytes(self);
        new LimitExceeded.OfHeap().setStackTrace(Thread.currentThread().getStackTrace());
        Watchdog.THREAD.prepare();
    }

    /// Whether the call takes memory fast enough to need closer watching.
    boolean isHungry() {
        return isHungry;
    }

    boolean isOver() {
        return !guard.owner.isAlive();
    }

    /// @param sleptNs for how long the watchdog meant to sleep since its last look
    void look(long sleptNs) {
        isHungry = false;
        long present = guard.call();
        if (present != call) {
            call = present;
            looks = 0;
        } else if (call % 2 == 1) {
            follow(guard.thread, guard.limits, sleptNs);
        }
    }

    private void follow(Thread thread, Limits limits, long sleptNs) {
        long nowUserNs = Meters.THREADS.getThreadUserTime(thread.threadId());
        long allocated = Meters.THREADS.getThreadAllocatedBytes(thread.threadId());
        if (looks++ == 0) {
            userNs = nowUserNs;
            spentNs = 0;
            allocatedBefore = allocated;
            isHungry = true; // It has been running for a while, and may have taken much already.
        }
        long addedNs = Math.clamp(nowUserNs - userNs, 0, MOST_NS_PER_LOOK);
        userNs = nowUserNs;
        addedNs += isAsleep(thread) ? sleptNs / 2 : 0;
        spentNs += addedNs;
        if (addedNs > 0 && spentNs < UNSTOPPABLE_STRETCH * limits.time().toNanos()) {
            guard.timedNs = System.nanoTime();
        }
        checkHeap(thread, limits, allocated);
        if (spentNs >= limits.leastTime().toNanos()) {
            checkTime(thread, limits);
        }
    }

    /// Waiting for the state, or for helpers that may be starved, is not the call's own doing.
    private static boolean isAsleep(Thread thread) {
        Thread.State state = thread.getState();
        if (state != Thread.State.WAITING && state != Thread.State.TIMED_WAITING) {
            return false;
        }
        StackTraceElement[] stack = thread.getStackTrace();
        return !passesThrough(stack, STATE) && !passesThrough(stack, FORK_JOIN);
    }

    /// Stops the call before the heap is full, which any other thread might be the first to find.
    private void checkHeap(Thread thread, Limits limits, long allocated) {
        double share =
                (double) (allocated - allocatedBefore) / Runtime.getRuntime().maxMemory();
        if (share > 0.02) {
            isHungry = true;
            Watchdog.THREAD.prepare();
        }
        if (share > 0.05 && Heap.share() > limits.heapShare()) {
            allocatedBefore = allocated;
            stop(thread, new LimitExceeded.OfHeap(), () -> Heap.liveShare() > limits.heapShare());
        }
    }

    private void checkTime(Thread thread, Limits limits) {
        StackTraceElement[] stack = thread.getStackTrace();
        long limitNs = isInitialising(stack)
                ? (long) (limits.time().toNanos() * INITIALISER_STRETCH)
                : patience.limitNs(stack, limits, System.nanoTime());
        if (spentNs >= limitNs
                && stop(thread, new LimitExceeded("it had run for " + spentNs / 1_000_000 + " ms"), () -> true)) {
            patience.onStopped(stack, limitNs, System.nanoTime());
        }
    }

    /// The error must land in this very call, and not where the engine is changing what outlives the call.
    private boolean stop(Thread thread, LimitExceeded error, BooleanSupplier isDeserved) {
        return Watchdog.THREAD.stop(thread, error, () -> {
            StackTraceElement[] stack = thread.getStackTrace();
            if (guard.call() != call || passesThrough(stack, STATE) || isLeaving(stack) || !isDeserved.getAsBoolean()) {
                return false;
            }
            error.setStackTrace(stack);
            error.isRepeated = guard.stop != null;
            guard.stop = error;
            return true;
        });
    }

    /// Whether the innermost frame is the guard's, or that of the code which will catch the error.
    private static boolean isLeaving(StackTraceElement[] stack) {
        for (StackTraceElement frame : stack) {
            if (frame.getModuleName() == null) {
                return frame.getClassName().equals(Guard.class.getName())
                        || frame.getClassName().equals("dev.tidewater.core.bin.Program");
            }
        }
        return true;
    }

    private static boolean isInitialising(StackTraceElement[] stack) {
        for (StackTraceElement frame : stack) {
            if (frame.getMethodName().equals("<clinit>")) {
                return true;
            }
        }
        return false;
    }

    private static boolean passesThrough(StackTraceElement[] stack, String classPrefix) {
        for (StackTraceElement frame : stack) {
            if (frame.getClassName().startsWith(classPrefix)) {
                return true;
            }
        }
        return false;
    }
}
