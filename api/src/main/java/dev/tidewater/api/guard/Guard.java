package dev.tidewater.api.guard;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Tells the [Watchdog] when a thread is in job code, at the cost of one plain store on the way in and one on the way
/// out. Both [#enter] and [#leave] belong inside a `try` that catches everything, and whose handler leaves again.
public final class Guard {
    private static final ThreadLocal<Guard> OWN = ThreadLocal.withInitial(() -> Watchdog.watch(new Guard()));
    static final long TIMED_LATELY_NS = 2_000_000_000L;

    /// Odd during a call, and different for each.
    private final AtomicLong calls = new AtomicLong();

    final Thread owner = Thread.currentThread();
    /// The owner, or a thread with a deeper stack that it waits for.
    volatile Thread thread = owner;

    volatile @Nullable Path status = Waits.statusOfThisThread();
    private volatile Predicate<Hang> rescuer = _ -> false;
    /// One without members, unless the thread has joined another.
    volatile Crew crew = new Crew();

    volatile Limits limits = Limits.USUAL;
    volatile @Nullable LimitExceeded stop;
    volatile long timedNs = System.nanoTime() - TIMED_LATELY_NS;

    private Guard() {}

    public static Guard ofThisThread() {
        return OWN.get();
    }

    /// Has the means of stopping a call loaded in the background. That takes longer than a call needs to fill the heap.
    public static void prepare() {
        Watchdog.shouldPrepare = true;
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
        long call = calls.getPlain() + 2;
        calls.setOpaque(call);
        return call | 1;
    }

    public boolean isIn(long call) {
        return calls.get() == call;
    }

    public void enter() {
        crew.giveWay(this);
        calls.setOpaque(calls.getPlain() + 1 | 1);
    }

    /// Ends a call that threw `thrown`, or null. Returns that, or the error that stopped the call even if the job's
    /// code caught it.
    public @Nullable Throwable leave(@Nullable Throwable thrown) {
        calls.setOpaque(calls.getPlain() + 1 & ~1L);
        LimitExceeded stopped = stop;
        if (stopped == null) {
            return thrown;
        }
        stop = null;
        Thread.interrupted(); // A stop wakes a sleeping thread by interrupting it.
        return stopped;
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
        Path ownStatus = status;
        limits = allowed;
        try {
            return onDeepThread(allowed.stackBytes(), () -> {
                thread = Thread.currentThread();
                status = Waits.statusOfThisThread();
                return run(call);
            });
        } finally {
            thread = owner;
            status = ownStatus;
            limits = before;
        }
    }

    /// Does work that makes calls, while the rest of the thread's [Crew] makes none.
    public <T extends @Nullable Object> T alone(Supplier<T> work) {
        return crew.alone(this, work);
    }

    /// Gives a part of a call a stack of its own. Returns what it threw, or null.
    public static @Nullable Throwable runAside(long stackBytes, Runnable part) {
        return onDeepThread(stackBytes, () -> ofThisThread().run(part));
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

    /// Stops the present call if its outputs, its timers or its changes of state have grown too large.
    public void checkEffects(String kind, int count, long bytes) {
        long total = bytes + count * Limits.BYTES_PER_EFFECT;
        if (total > Limits.LEAST_EFFECT_BYTES && total > limits.effectBytes()) {
            LimitExceeded error = new LimitExceeded(
                    "its %d %s took more than %d MiB".formatted(count, kind, limits.effectBytes() >> 20));
            stop = error;
            throw error;
        }
    }

    /// Whether a long call has just been using up its time. Its thread is then late, but will not be for ever.
    public boolean isTimingCall() {
        return System.nanoTime() - timedNs < TIMED_LATELY_NS;
    }

    /// A number for the present call, which is even if there is none.
    public long call() {
        return calls.getOpaque();
    }
}
