package dev.tidewater.internal.guard;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Tells the [Watchdog] when a thread is in job code, at the cost of one plain store on the way in and one on the way
/// out. Both [#enter] and [#leave] belong inside a `try` that catches everything, and whose handler leaves again.
public final class Guard {
    private static final ThreadLocal<Guard> OWN = ThreadLocal.withInitial(() -> Watchdog.watch(new Guard()));
    private static final int MIDDLE = 16;
    static final long TIMED_LATELY_NS = 2_000_000_000L;

    /// Odd during a call, and different for each. Only the middle is used, so that no other thread writes to its
    /// cache line: the collector puts the threads' guards side by side.
    private final AtomicLongArray calls = new AtomicLongArray(2 * MIDDLE);

    final Thread owner = Thread.currentThread();
    /// The owner, or a thread with a deeper stack that it waits for.
    volatile Caller caller = Caller.current();

    private volatile Predicate<Hang> rescuer = _ -> false;
    /// Null outside a worker.
    volatile @Nullable JobProcess process;

    volatile @Nullable EarlierTasks earlierTasks;
    volatile Limits limits = Limits.USUAL;
    volatile @Nullable LimitExceeded stop;
    /// Whether a call has thrown, and it is not known yet if that taints the process.
    volatile boolean isSettling;

    volatile long timedNs = System.nanoTime() - TIMED_LATELY_NS;

    private Guard() {}

    public static Guard ofThisThread() {
        return OWN.get();
    }

    /// Has the means of stopping a call loaded in the background. That takes longer than a call needs to fill the heap.
    public static void prepare() {
        Watchdog.shouldPrepare = true;
    }

    /// [System#nanoTime] when the [Watchdog] last woke.
    public static long lastLookNs() {
        return Watchdog.lastLookNs;
    }

    /// Names who hears of a call that hangs, on another thread, and says whether it will replace the process.
    public void onHang(Predicate<Hang> listener) {
        rescuer = listener;
    }

    /// Gives the present call up. Returns whether the process is going to be replaced.
    public boolean giveUp(Hang hang) {
        return rescuer.test(hang);
    }

    /// Returns a new number for the present call or else the next, by which [#isIn] knows it.
    public long announce() {
        long call = calls.getPlain(MIDDLE) + 2;
        calls.setOpaque(MIDDLE, call);
        return call | 1;
    }

    /// Whether this is the present call. To the calling thread itself, one that it has just left still is.
    public boolean isIn(long call) {
        long present = calls.get(MIDDLE);
        return present == call || (present == call + 1 && Thread.currentThread().equals(caller.thread()));
    }

    public void enter() {
        calls.setOpaque(MIDDLE, calls.getPlain(MIDDLE) + 1 | 1);
    }

    /// Ends a call that threw `thrown`, or null. Returns that, or the error that stopped the call even if the job's
    /// code caught it.
    public @Nullable Throwable leave(@Nullable Throwable thrown) {
        if (thrown != null) {
            isSettling = true;
        }
        calls.setOpaque(MIDDLE, calls.getPlain(MIDDLE) + 1 & ~1L);
        if (thrown == null && stop == null && !isTainted()) {
            return null;
        }
        try {
            return settle(thrown);
        } finally {
            isSettling = false;
        }
    }

    private @Nullable Throwable settle(@Nullable Throwable thrown) {
        boolean needsRoom = thrown instanceof OutOfMemoryError;
        if (needsRoom || isTainted()) {
            FullHeap.releaseReserve();
        }
        Throwable outcome = stop;
        if (outcome == null) {
            outcome = thrown;
        } else {
            stop = null;
            Thread.interrupted(); // A stop wakes a sleeping thread by interrupting it.
        }
        Hang hang = outcome == null ? null : Failure.hangOf(outcome);
        if (hang != null) {
            taint();
            giveUp(hang);
            return outcome;
        }
        if (isTainted()) {
            return new LimitExceeded.Tainted();
        }
        if (needsRoom) {
            FullHeap.restoreReserve();
        }
        return outcome;
    }

    void taint() {
        JobProcess own = process;
        if (own != null) {
            own.isTainted = true;
        }
    }

    private boolean isTainted() {
        JobProcess own = process;
        return own != null && own.isTainted;
    }

    /// Makes one call, and returns what it threw or null.
    public @Nullable Throwable run(Runnable call) {
        try {
            enter();
            call.run();
            return leave(null);
        } catch (Throwable e) {
            return leave(e);
        }
    }

    /// The same on a thread with the stack that some limits allow, while this one waits.
    public @Nullable Throwable runWithin(Limits allowed, Runnable call) {
        Limits before = limits;
        Caller own = caller;
        limits = allowed;
        try {
            return onDeepThread(allowed.stackBytes(), () -> {
                caller = Caller.current();
                OWN.set(this);
                return run(call);
            });
        } finally {
            caller = own;
            limits = before;
        }
    }

    /// Takes the process's one turn to try a stuck input, unless another thread has it. [#endTurn] gives it back.
    public boolean takeTurn() {
        JobProcess own = process;
        return own == null || own.turn.tryAcquire();
    }

    /// Looks for work that the job has under way, which a hang during this turn then names. It takes a while.
    public void noteEarlierTasks() {
        if (process != null) {
            earlierTasks = EarlierTasks.find();
        }
    }

    public void endTurn() {
        earlierTasks = null;
        JobProcess own = process;
        if (own != null) {
            own.turn.release();
        }
    }

    /// Gives a part of a call a stack of its own. Returns what it threw, or null. If it is stopped, so is the call.
    public static @Nullable Throwable runAside(long stackBytes, Runnable part) {
        Guard whole = ofThisThread();
        Throwable thrown = onDeepThread(stackBytes, () -> {
            ofThisThread().limits = whole.limits;
            return ofThisThread().run(part);
        });
        if (thrown instanceof LimitExceeded stopped && whole.call() % 2 == 1) {
            whole.stop = stopped;
        }
        return thrown;
    }

    /// Runs a part of a call that only shows a value, and is stopped after so long without harm to the call or its
    /// process. Returns what it threw, or null. Only a class that it leaves half initialised stops the call too.
    public static @Nullable Throwable runToShow(Duration time, Runnable part) {
        Guard whole = ofThisThread();
        Throwable thrown = onDeepThread(whole.limits.stackBytes(), () -> {
            ofThisThread().limits = whole.limits.withTime(time);
            return ofThisThread().run(part);
        });
        if (thrown instanceof LimitExceeded stopped && CallWatch.isInitialising(stopped.getStackTrace())) {
            whole.stop = stopped;
        } else if (thrown instanceof OutOfMemoryError && !whole.isTainted()) {
            FullHeap.restoreReserve();
        }
        return thrown;
    }

    private static @Nullable Throwable onDeepThread(long stackBytes, Supplier<@Nullable Throwable> work) {
        @Nullable Throwable[] thrown = new Throwable[1];
        try {
            Thread.ofPlatform()
                    .name(Thread.currentThread().getName() + "-deep")
                    .stackSize(stackBytes)
                    .start(() -> thrown[0] = work.get())
                    .join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while the job's code was running", e);
        }
        return thrown[0];
    }

    /// What so many effects, with so many bytes of content, count against their limit.
    public static long bytesOfEffects(int count, long bytes) {
        return bytes + count * Limits.BYTES_PER_EFFECT;
    }

    /// Stops the present call if its outputs, its timers or its changes of state have grown too large.
    public void checkEffects(String kind, int count, long bytes) {
        long total = bytesOfEffects(count, bytes);
        if (total > Limits.LEAST_EFFECT_BYTES && total > limits.effectBytes()) {
            LimitExceeded error = new LimitExceeded(
                    "its %d %s took more than %d MiB".formatted(count, kind, limits.effectBytes() >> 20));
            stop = error;
            throw error;
        }
    }

    /// Whether a long call has just been using up its time, or a [LoneTry] has held this thread. It is then late, but
    /// will not be for ever.
    public boolean isTimingCall() {
        return System.nanoTime() - timedNs < TIMED_LATELY_NS;
    }

    /// A number for the present call, which is even if there is none.
    public long call() {
        return calls.getOpaque(MIDDLE);
    }
}
