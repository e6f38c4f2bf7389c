package dev.tidewater.state.io;

import dev.tidewater.state.io.Scheduler.Pool;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/// A job that runs while it has something to do, and never twice at once.
public abstract class SerialJob implements Jobs.Job {
    private final Jobs jobs;
    private final Pool pool;
    private final AtomicInteger signals = new AtomicInteger();

    public SerialJob(Jobs jobs, Pool pool) {
        this.jobs = jobs;
        this.pool = pool;
    }

    /// As [#step], but [Jobs#DONE] means only that there is nothing to do for now.
    public abstract long work() throws IOException;

    /// Makes sure that [#work] is called after this.
    public final void signal() {
        if (signals.getAndIncrement() == 0) {
            jobs.start(pool, this);
        }
    }

    @Override
    public final long step() throws IOException {
        int seen = signals.get();
        long delayNs = work();
        return delayNs != Jobs.DONE || signals.compareAndSet(seen, 0) ? delayNs : 0;
    }
}
