package dev.tidewater.state.memory;

import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.io.Scheduler.Pool;
import dev.tidewater.state.io.SerialJob;

/// While a writer's memory grows, has the system back fresh pages on another thread. The first use of a huge page
/// takes several milliseconds in a virtual machine, and every key's next window opens at about the same time.
public final class PagePreparer extends SerialJob {
    private static final long STEP_BYTES = 8L * Memory.PAGE_BYTES;

    private final Memory.Account memory;
    /// The least that was in use since the last signal.
    private long leastBytes;

    public PagePreparer(Jobs jobs, Memory.Account memory) {
        super(jobs, Pool.UPKEEP);
        this.memory = memory;
    }

    /// For the event thread to call in each duty cycle.
    public void watch() {
        long used = memory.used();
        leastBytes = Math.min(leastBytes, used);
        if (used - leastBytes >= STEP_BYTES) {
            leastBytes = used;
            signal();
        }
    }

    @Override
    public long work() {
        memory.prepare();
        return Jobs.DONE;
    }
}
