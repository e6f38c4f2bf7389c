package dev.tidewater.internal.guard;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/// Follows one [Guard]'s present call. One that runs too long is reported as a [Hang], or stopped if nobody will
/// replace the process. One that fills the heap is always stopped, since that cannot wait.
///
/// A call's time is its thread's processor time in user mode, half of what it spends asleep, and all of its other
/// waits. A paused process, a starved thread and a wait for the engine's own state add nothing.
final class CallWatch {
    /// The most that one look adds, in case a virtual machine was frozen and its clocks have jumped.
    private static final long MOST_NS_PER_LOOK = 10 * Watchdog.TICK.toNanos();
    /// A class that is stopped while it initialises is of no use to any later input.
    private static final double INITIALISER_STRETCH = 2.5;

    /// A call that lasts so many times its limit swallows every stop, and its worker had better be evicted.
    private static final int UNSTOPPABLE_STRETCH = 3;

    private static final String STATE = "dev.tidewater.state.";

    /// Loaded only once a call has been long.
    private static final class Meters {
        static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    }

    final Guard guard;
    private long call;
    private int looks;
    private long userNs;
    private long spentNs;
    /// Whether the process is going to be replaced for this call.
    private boolean isReplaced;

    private long allocatedBefore;
    private boolean isHungry;

    CallWatch(Guard guard) {
        this.guard = guard;
    }

    /// Loads what it takes to follow and stop a call.
    static void prepare() {
        long self = Thread.currentThread().threadId();
        Meters.THREADS.getThreadUserTime(self);
        Meters.THREADS.getThreadAllocatedBytes(self);
        new LimitExceeded.Stuck("").setStackTrace(Thread.currentThread().getStackTrace());
        Watchdog.THREAD.prepare();
    }

    /// Whether the call takes memory fast enough to need closer watching.
    boolean isHungry() {
        return isHungry;
    }

    Thread thread() {
        return guard.caller.thread();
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
            follow(guard.caller, guard.limits, sleptNs);
        }
    }

    private void follow(Caller caller, Limits limits, long sleptNs) {
        Thread thread = caller.thread();
        long nowUserNs = Meters.THREADS.getThreadUserTime(thread.threadId());
        long allocated = Meters.THREADS.getThreadAllocatedBytes(thread.threadId());
        if (looks++ == 0) {
            userNs = nowUserNs;
            spentNs = 0;
            isReplaced = false;
            allocatedBefore = allocated;
            isHungry = true; // It has been running for a while, and may have taken much already.
        }
        long addedNs = Math.max(Math.clamp(nowUserNs - userNs, 0, MOST_NS_PER_LOOK), waitedNs(caller, sleptNs));
        userNs = nowUserNs;
        spentNs += addedNs;
        if (addedNs > 0 && spentNs < UNSTOPPABLE_STRETCH * limits.time().toNanos()) {
            guard.timedNs = System.nanoTime();
        }
        checkHeap(thread, limits, allocated);
        if (spentNs >= limits.time().toNanos() && !isReplaced) {
            checkTime(thread, limits);
        }
    }

    private static long limitNs(StackTraceElement[] stack, Limits limits) {
        return isInitialising(stack)
                ? (long) (limits.time().toNanos() * INITIALISER_STRETCH)
                : limits.time().toNanos();
    }

    /// How much of the time since the last look counts as the call's own waiting.
    private static long waitedNs(Caller caller, long sleptNs) {
        Thread thread = caller.thread();
        if (caller.wantsProcessor() || passesThrough(thread.getStackTrace(), STATE)) {
            return 0;
        }
        Thread.State state = thread.getState();
        return state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING ? sleptNs / 2 : sleptNs;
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
            stop(
                    thread,
                    new LimitExceeded.Stuck("it was filling the heap"),
                    () -> Heap.liveShare() > limits.heapShare());
        }
    }

    private void checkTime(Thread thread, Limits limits) {
        StackTraceElement[] stack = thread.getStackTrace();
        if (spentNs < limitNs(stack, limits) || guard.call() != call) {
            return;
        }
        List<CallWatch> rivals =
                Watchdog.watches().stream().filter(this::mayBeHeldUpBy).toList();
        if (!isOrdinary() && !rivals.isEmpty() && spentNs < 2 * limits.time().toNanos()) {
            return; // A second try would be parked, so a call that may be holding it up gets to hang first.
        }
        String why = "it had not ended after " + spentNs / 1_000_000 + " ms of its time"
                + Optional.ofNullable(guard.earlierTasks)
                        .flatMap(earlier -> earlier.obstacle(thread, guard.process))
                        .map(task -> Hang.BEHIND_TASK + task)
                        .orElse("");
        isReplaced = guard.giveUp(new Hang(why, Failure.textOf(stack)));
        if (isReplaced) {
            rivals.forEach(CallWatch::giveUpAlong);
        } else {
            stop(thread, new LimitExceeded.Stuck(why), () -> true);
        }
    }

    /// Whether that is an ordinary call in the same worker, which has used a tenth of its time.
    private boolean mayBeHeldUpBy(CallWatch other) {
        JobProcess process = guard.process;
        return !other.equals(this)
                && process != null
                && process.equals(other.guard.process)
                && other.isOrdinary()
                && other.looks > 0
                && other.guard.call() == other.call
                && other.spentNs >= other.guard.limits.time().toNanos() / 10;
    }

    private boolean isOrdinary() {
        return guard.caller.thread().equals(guard.owner);
    }

    /// Either call may be holding up the other. Once both are recorded, they are tried one at a time.
    private void giveUpAlong() {
        String stack = Failure.textOf(guard.caller.thread().getStackTrace());
        isReplaced = isReplaced || guard.giveUp(new Hang("it was long under way when another call hung", stack));
    }

    /// The error must land in this very call, and not where the engine is changing what outlives the call.
    private void stop(Thread thread, LimitExceeded error, BooleanSupplier isDeserved) {
        var _ = Watchdog.THREAD.stop(thread, error, () -> {
            StackTraceElement[] stack = thread.getStackTrace();
            if (guard.call() != call || passesThrough(stack, STATE) || isLeaving(stack) || !isDeserved.getAsBoolean()) {
                return false;
            }
            error.setStackTrace(stack);
            guard.stop = error;
            guard.taint();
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

    static boolean isInitialising(StackTraceElement[] stack) {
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
