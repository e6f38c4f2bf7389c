package dev.tidewater.api.guard;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The threads of one worker, whose calls share the job's pools and locks, and can so hold each other up. It lets one
/// call run while the others wait.
///
/// Nobody waits for a call that has ceased to use up its time, since that may never end. So a call is not sure to be
/// alone, and it is [CallWatch] that says whether it was.
public final class Crew {
    private static final Duration PAUSE = Duration.ofMillis(2);

    private final List<Guard> members = new CopyOnWriteArrayList<>();
    private final AtomicReference<@Nullable Guard> soloist = new AtomicReference<>();
    private volatile boolean hasStoppedSoloist;

    /// Adds the calling thread.
    public void join() {
        Guard guard = Guard.ofThisThread();
        guard.crew = this;
        members.add(guard);
    }

    boolean includes(Guard guard) {
        return members.contains(guard);
    }

    /// Hears that a member's call has run out of time, and that the process stays.
    void noteStop(Guard guard) {
        if (guard.equals(soloist.get())) {
            hasStoppedSoloist = true;
        }
    }

    /// Such a call was part of an earlier hang. Its tasks and locks may hold up the same inputs as they did then.
    boolean hasStoppedSoloist() {
        return hasStoppedSoloist;
    }

    /// Waits while another member's call runs alone.
    void giveWay(Guard guard) {
        while (isInWay(soloist.get(), guard)) {
            pause(guard);
        }
    }

    /// Lets the others' present calls end, and holds their next ones back until the work is done.
    <T extends @Nullable Object> T alone(Guard guard, Supplier<T> work) {
        Guard before;
        do {
            pause(guard);
            before = soloist.get();
        } while (isInWay(before, guard) || !soloist.compareAndSet(before, guard));
        try {
            long sinceNs = System.nanoTime();
            while (members.stream().anyMatch(other -> isAwaited(other, sinceNs))) {
                pause(guard);
            }
            return work.get();
        } finally {
            soloist.compareAndSet(guard, null);
        }
    }

    private static boolean isInWay(@Nullable Guard soloist, Guard guard) {
        return soloist != null && !soloist.equals(guard) && soloist.isTimingCall();
    }

    /// A call that has just begun is not timed yet.
    private static boolean isAwaited(Guard member, long sinceNs) {
        return member.call() % 2 == 1 && (member.isTimingCall() || System.nanoTime() - sinceNs < Guard.TIMED_LATELY_NS);
    }

    /// The thread is as sure to go on as the call that it waits for, and has the same excuse.
    private static void pause(Guard guard) {
        LockSupport.parkNanos(PAUSE.toNanos());
        guard.timedNs = System.nanoTime();
    }
}
