package dev.tidewater.state.rocks;

import java.util.concurrent.locks.LockSupport;

/// Holds copying to a rate. Zero or less means no limit.
final class Pace {
    volatile long bytesPerSecond;
    private long freeNs = System.nanoTime();

    void await(long bytes) {
        long rate = bytesPerSecond;
        if (rate > 0) {
            LockSupport.parkNanos(reserve(bytes * 1_000_000_000 / rate) - System.nanoTime());
        }
    }

    private synchronized long reserve(long costNs) {
        long startNs = Math.max(freeNs, System.nanoTime());
        freeNs = startNs + costNs;
        return startNs;
    }
}
