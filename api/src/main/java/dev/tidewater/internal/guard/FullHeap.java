package dev.tidewater.internal.guard;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// Has the calls under way reported as [Hang]s when the heap fills up before the [Watchdog] can stop any of them.
/// Without that record, each next owner would make the same call and end in the same way.
///
/// Nothing here may allocate while the reserve is held.
public final class FullHeap {
    private static final long LEAST_RESERVE_BYTES = 3 << 20;
    private static final long MOST_RESERVE_BYTES = 15 << 20;
    /// A call that goes on allocating fails within this time, and can then take none of the reserve.
    private static final long FAILING_MS = 2_000;

    private static final long REPORTING_MS = 15_000;

    @SuppressWarnings("StaticAssignmentOfThrowable") // There is no room to make it when it is needed.
    private static final LimitExceeded.Stuck UNDER_WAY =
            new LimitExceeded.Stuck("the heap filled up while it was under way");

    @SuppressWarnings("UnusedVariable") // It only takes room.
    private static volatile byte @Nullable [] reserve;

    private static volatile @Nullable JobProcess process;

    private FullHeap() {}

    /// Sets aside the heap that a worker's report needs.
    static void prepare(JobProcess worker) {
        UNDER_WAY.setStackTrace(new StackTraceElement[0]);
        // There is no call yet, so this only links what a look at a guard needs.
        var _ = Guard.ofThisThread();
        var _ = failCalls(worker);
        var _ = isAnySettling(worker);
        process = worker;
        restoreReserve();
    }

    static void releaseReserve() {
        reserve = null;
    }

    static void restoreReserve() {
        if (process != null) {
            long bytes = Math.clamp(Runtime.getRuntime().maxMemory() / 32, LEAST_RESERVE_BYTES, MOST_RESERVE_BYTES);
            reserve = new byte[(int) bytes];
        }
    }

    /// For a thread that has found the heap full outside any call. If a call may be the cause, it waits for the process
    /// to be replaced. The process has to end if it returns.
    public static void awaitReport() throws InterruptedException {
        JobProcess worker = process;
        if (worker == null || !(failCalls(worker) || awaitSettling(worker))) {
            return;
        }
        Thread.sleep(FAILING_MS);
        releaseReserve();
        try {
            for (CallWatch watch : Watchdog.watches()) {
                if (isCalling(watch.guard, worker)) {
                    watch.guard.giveUp(new Hang(
                            UNDER_WAY.why, Failure.textOf(watch.thread().getStackTrace())));
                }
            }
        } finally {
            Thread.sleep(REPORTING_MS);
        }
    }

    /// Has each call under way fail when it ends. Returns whether there is one, or one has been stopped before.
    private static boolean failCalls(JobProcess worker) {
        List<CallWatch> watches = Watchdog.watches();
        for (int i = 0; i < watches.size(); i++) {
            Guard guard = watches.get(i).guard;
            if (isCalling(guard, worker)) {
                worker.isTainted = true;
                guard.stop = UNDER_WAY;
            }
        }
        return worker.isTainted;
    }

    /// The call that filled the heap may have failed just now. Returns whether one has tainted the process.
    private static boolean awaitSettling(JobProcess worker) throws InterruptedException {
        if (isAnySettling(worker)) {
            Thread.sleep(FAILING_MS);
        }
        return worker.isTainted;
    }

    private static boolean isAnySettling(JobProcess worker) {
        List<CallWatch> watches = Watchdog.watches();
        for (int i = 0; i < watches.size(); i++) {
            Guard guard = watches.get(i).guard;
            if (guard.isSettling && worker.equals(guard.process)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isCalling(Guard guard, JobProcess worker) {
        return worker.equals(guard.process) && guard.call() % 2 == 1;
    }
}
