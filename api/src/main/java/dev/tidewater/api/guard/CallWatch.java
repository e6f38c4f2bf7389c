package dev.tidewater.api.guard;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/// Follows one [Guard]'s present call, and stops it if it runs too long or fills the heap.
///
/// Only the call's own doing counts as time: its thread's processor time in user mode, and half of what it spends
/// asleep. A paused process, a starved thread and a slow disk add nothing. A call that outlasts its stops, or
/// waits for as long where none would reach it, or runs out of time while it depends on other threads, is a [Hang].
final class CallWatch {
    /// The most that one look adds, in case a virtual machine was frozen and its clocks have jumped.
    private static final long MOST_NS_PER_LOOK = 10 * Watchdog.TICK.toNanos();
    /// A class that is stopped while it initialises is of no use to any later input.
    private static final double INITIALISER_STRETCH = 2.5;

    /// A call that lasts so many times its limit swallows every stop, and its worker had better be evicted.
    private static final int UNSTOPPABLE_STRETCH = 3;

    /// For how long a call may go on after it was first stopped, which leaves time to close its resources.
    private static final long GRACE_NS = 2_000_000_000L;

    private static final Pattern ENGINE = Pattern.compile("dev\\.tidewater\\.(api|core|state|testkit)\\.");

    static final String STATE = "dev.tidewater.state.";

    /// Loaded only once a call has been long.
    private static final class Meters {
        static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    }

    private final Guard guard;
    private final Helpers helpers = new Helpers();
    private long call;
    private int looks;
    private long userNs;
    private long spentNs;
    private long blockedNs;
    /// What those two added up to when the call was first stopped, or the greatest long.
    private long stoppedAtNs;

    /// Whether the call was asleep or waiting for other threads when it ran out of time.
    private boolean waits;

    private boolean isGivenUp;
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
        new LimitExceeded.OfHeap().setStackTrace(Thread.currentThread().getStackTrace());
        Watchdog.THREAD.prepare();
    }

    /// Whether the call takes memory fast enough to need closer watching.
    boolean isHungry() {
        return isHungry;
    }

    boolean follows(long threadId) {
        return guard.thread.threadId() == threadId;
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
            blockedNs = 0;
            stoppedAtNs = Long.MAX_VALUE;
            waits = false;
            isGivenUp = false;
            isReplaced = false;
            allocatedBefore = allocated;
            isHungry = true; // It has been running for a while, and may have taken much already.
        }
        long addedNs = Math.clamp(nowUserNs - userNs, 0, MOST_NS_PER_LOOK);
        userNs = nowUserNs;
        long asleepNs = asleepNs(thread, sleptNs);
        addedNs += asleepNs / 2;
        spentNs += addedNs;
        boolean isBlocked = addedNs == 0 && !isGivenUp && Waits.isBlocked(guard, Meters.THREADS);
        blockedNs += isBlocked ? sleptNs : 0;
        if ((addedNs > 0 || isBlocked)
                && spentNs < UNSTOPPABLE_STRETCH * limits.time().toNanos()) {
            guard.timedNs = System.nanoTime();
        }
        checkHeap(thread, limits, allocated);
        if (spentNs >= limits.time().toNanos()) {
            checkTime(thread, limits, asleepNs > 0);
        }
        if (!isGivenUp && spentNs + blockedNs - GRACE_NS >= stoppedAtNs) {
            giveUp("it went on after every error that was thrown in it", thread.getStackTrace(), true);
        } else if (isBlocked && blockedNs >= limits.time().toNanos()) {
            checkWait(thread, limits);
        }
    }

    private void checkWait(Thread thread, Limits limits) {
        StackTraceElement[] stack = thread.getStackTrace();
        if (blockedNs >= limitNs(stack, limits)) {
            String place = thread.getState() == Thread.State.BLOCKED ? "for a monitor" : "in native code";
            giveUp("it had waited " + place + " for " + blockedNs / 1_000_000 + " ms", stack, false);
        }
    }

    private void giveUp(String why, StackTraceElement[] stack, boolean isOwnDoing) {
        isGivenUp = true;
        report(why, stack, isOwnDoing, false);
    }

    /// Reports the crew's other long calls too, since any of them may be the one that holds up the rest.
    private void report(String why, StackTraceElement[] stack, boolean isOwnDoing, boolean isInPool) {
        List<CallWatch> others = Watchdog.watches().stream()
                .filter(other -> !other.equals(this) && guard.crew.includes(other.guard) && other.isInLongCall())
                .toList();
        boolean isCrowded = !others.isEmpty() || (isInPool && guard.crew.hasStoppedSoloist());
        offer(new Hang(why, methodOf(stack), Failure.textOf(stack), isOwnDoing, isInPool, isCrowded));
        if (isReplaced) {
            others.forEach(CallWatch::reportAsBystander);
        }
    }

    private void reportAsBystander() {
        StackTraceElement[] stack = guard.thread.getStackTrace();
        offer(new Hang(
                "it was under way when another hung", methodOf(stack), Failure.textOf(stack), false, true, true));
    }

    private void offer(Hang hang) {
        if (!isReplaced && guard.call() == call) {
            isReplaced = guard.giveUp(hang);
            isGivenUp |= isReplaced;
        }
    }

    /// Whether its call has lasted from one look to the next, and still does.
    private boolean isInLongCall() {
        return looks > 0 && guard.call() == call;
    }

    private static long limitNs(StackTraceElement[] stack, Limits limits) {
        return isInitialising(stack)
                ? (long) (limits.time().toNanos() * INITIALISER_STRETCH)
                : limits.time().toNanos();
    }

    /// How much of the time since the last look the call has slept by its own doing, which a wait for the state is not.
    private long asleepNs(Thread thread, long sleptNs) {
        Thread.State state = thread.getState();
        if (state != Thread.State.WAITING && state != Thread.State.TIMED_WAITING) {
            return 0;
        }
        StackTraceElement[] stack = thread.getStackTrace();
        if (passesThrough(stack, STATE)) {
            return 0;
        }
        return Helpers.areAwaitedIn(stack) ? helpers.countedNs(sleptNs, Meters.THREADS) : sleptNs;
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

    private void checkTime(Thread thread, Limits limits, boolean isAsleep) {
        StackTraceElement[] stack = thread.getStackTrace();
        if (spentNs < limitNs(stack, limits) || isReplaced) {
            return;
        }
        String why = "it had run for " + spentNs / 1_000_000 + " ms";
        if (!isGivenUp && stoppedAtNs == Long.MAX_VALUE) {
            // Any sleep may be a wait for other threads. No stop reaches those, and another input may be holding them.
            waits = isAsleep || Helpers.areAwaitedIn(outsideArithmetic(stack));
            if (waits) {
                report(why + ", and was asleep or waiting for other threads", stack, false, true);
            }
        }
        if (!isReplaced) {
            guard.crew.noteStop(guard);
            stop(thread, waits ? new LimitExceeded.OfWait(why) : new LimitExceeded(why), () -> true);
        }
    }

    /// Java multiplies large numbers in tasks, which it runs on the calling thread.
    private static StackTraceElement[] outsideArithmetic(StackTraceElement[] stack) {
        int from = stack.length;
        while (from > 0 && !stack[from - 1].getClassName().startsWith("java.math.")) {
            from--;
        }
        return Arrays.copyOfRange(stack, from, stack.length);
    }

    /// The error must land in this very call, and not where the engine is changing what outlives the call.
    private void stop(Thread thread, LimitExceeded error, BooleanSupplier isDeserved) {
        var _ = Watchdog.THREAD.stop(thread, error, () -> {
            StackTraceElement[] stack = thread.getStackTrace();
            if (guard.call() != call || passesThrough(stack, STATE) || isLeaving(stack) || !isDeserved.getAsBoolean()) {
                return false;
            }
            error.setStackTrace(stack);
            error.isRepeated = guard.stop != null;
            guard.stop = error;
            stoppedAtNs = Math.min(stoppedAtNs, spentNs + blockedNs);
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

    /// The innermost one that is neither Java's nor the engine's.
    private static String methodOf(StackTraceElement[] stack) {
        for (StackTraceElement frame : stack) {
            if (frame.getModuleName() == null
                    && !ENGINE.matcher(frame.getClassName()).lookingAt()) {
                return frame.getClassName() + "." + frame.getMethodName();
            }
        }
        return "";
    }

    private static boolean isInitialising(StackTraceElement[] stack) {
        for (StackTraceElement frame : stack) {
            if (frame.getMethodName().equals("<clinit>")) {
                return true;
            }
        }
        return false;
    }

    static boolean passesThrough(StackTraceElement[] stack, String classPrefix) {
        for (StackTraceElement frame : stack) {
            if (frame.getClassName().startsWith(classPrefix)) {
                return true;
            }
        }
        return false;
    }
}
