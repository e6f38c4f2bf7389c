package dev.tidewater.state.io;

import dev.tidewater.core.model.Clock;

/// Keeps copying within a rate. Thread-safe.
public final class CopyRate {
    private static final int MIN_CHUNK_BYTES = 16 << 10;
    public static final int MAX_CHUNK_BYTES = 1 << 20;
    /// Waits are short, so that a change of rate or urgency soon takes effect.
    private static final long MAX_WAIT_NS = 20_000_000;

    private final Clock clock;
    private long bytesPerSecond = 64 << 20;
    private double owedBytes;
    private long updatedNs;

    public CopyRate(Clock clock) {
        this.clock = clock;
        updatedNs = clock.nowNs();
    }

    /// Zero or less means no limit.
    public synchronized void setRate(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond > 0 ? newBytesPerSecond : Long.MAX_VALUE;
    }

    /// What 10 ms allow.
    public synchronized int chunkBytes() {
        return Math.clamp(bytesPerSecond / 100, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    }

    /// Returns 0 if `bytes` may be copied now, or else how long to wait before asking again.
    public synchronized long take(int bytes) {
        long nowNs = clock.nowNs();
        // A little credit makes up for waking late.
        owedBytes = Math.max(owedBytes - (nowNs - updatedNs) / 1e9 * bytesPerSecond, -chunkBytes());
        updatedNs = nowNs;
        if (owedBytes > 0) {
            return Math.clamp((long) (owedBytes * 1e9 / bytesPerSecond), 100_000, MAX_WAIT_NS);
        }
        owedBytes += bytes;
        return 0;
    }
}
