package dev.tidewater.tools;

import dev.tidewater.node.local.LocalCluster;
import java.util.concurrent.locks.LockSupport;

/// Slows a process down by letting it run for only a share of every 50 ms, so it still sends its heartbeats. The
/// period is longer where that is needed for it to run 5 ms at a time.
public final class Throttle implements AutoCloseable {
    private static final long PERIOD_NS = 50_000_000;
    private static final long LEAST_RUN_NS = 5_000_000;

    private final SignalledProcess target;
    private final long periodNs;
    private volatile double share;
    private volatile boolean closed;

    public Throttle(long pid, double share) {
        target = SignalledProcess.of(pid);
        this.share = share;
        periodNs = Math.max(PERIOD_NS, (long) (LEAST_RUN_NS / share));
        Thread.ofPlatform().name("throttle").daemon().start(this::run);
    }

    public static Throttle of(LocalCluster nodes, String name, double share) {
        return new Throttle(SignalledProcess.of(nodes, name).process().pid(), share);
    }

    public double share() {
        return share;
    }

    public void setShare(double newShare) {
        share = Math.min(1, newShare);
    }

    private void run() {
        while (!closed && target.process().isAlive()) {
            long runNs = (long) (periodNs * share);
            target.stop();
            LockSupport.parkNanos(periodNs - runNs);
            target.resume();
            LockSupport.parkNanos(runNs);
        }
    }

    @Override
    public void close() {
        closed = true;
    }
}
