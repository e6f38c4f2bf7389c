package dev.tidewater.state.io;

import dev.tidewater.core.base.Clock;
import dev.tidewater.internal.guard.Guard;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/// The machine's clocks. Its monotonic time starts near zero, as it does in the simulator.
public final class SystemClock implements Clock {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final long originNs = System.nanoTime();

    @Override
    public long nowNs() {
        return System.nanoTime() - originNs;
    }

    @Override
    public long recentNs() {
        return Guard.lastLookNs() - originNs;
    }

    @Override
    public long threadNs() {
        return THREADS.getCurrentThreadCpuTime();
    }

    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }
}
