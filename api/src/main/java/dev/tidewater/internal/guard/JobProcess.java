package dev.tidewater.internal.guard;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/// What the threads of one worker share, since their calls share the job's fields, pools and locks.
public final class JobProcess {
    /// Is held during the try of a stuck input, so that two such inputs cannot hold each other up.
    final Semaphore turn = new Semaphore(1);

    /// Null unless such a try is under way.
    volatile @Nullable LoneTry loneTry;

    /// How many threads are in a duty cycle.
    final AtomicInteger cycles = new AtomicInteger();

    /// Whether a call was ended at an arbitrary place, and so may have left those fields half changed. No call counts
    /// from then on, and the process is about to be replaced.
    volatile boolean isTainted;

    /// For a worker that has this JVM to itself, and so answers for a [FullHeap].
    public static JobProcess ofThisJvm() {
        JobProcess process = new JobProcess();
        FullHeap.prepare(process);
        return process;
    }

    /// Adds the calling thread.
    public void join() {
        Guard.ofThisThread().process = this;
    }
}
