package dev.tidewater.state.io;

import java.util.Arrays;

/// Tells how overloaded the store is from how long it takes over a small write, which is nearly all queueing. That
/// shows every worker's load to every other. Thread-safe.
public final class Congestion {
    /// A store with room to spare takes less, even a distant one.
    private static final double PROMPT_MS = 200;
    /// A takeover replays all input since the last checkpoint, so that must not get too old.
    private static final double MOST_STRETCH = 6;
    /// Their median counts, so that a short outage is not taken for overload.
    private static final int SAMPLES = 5;

    private final long[] latestMs = new long[SAMPLES];
    private int next;
    private volatile double stretch = 1;

    public synchronized void onSmallWrite(long tookMs) {
        latestMs[next] = tookMs;
        next = (next + 1) % SAMPLES;
        long[] sorted = latestMs.clone();
        Arrays.sort(sorted);
        double slowness = sorted[SAMPLES / 2] / PROMPT_MS;
        // Squared, so that the load falls to what the store can bear while its queue is still short.
        stretch = Math.clamp(slowness * slowness, 1, MOST_STRETCH);
    }

    /// How many times rarer checkpoints should be.
    public double stretch() {
        return stretch;
    }
}
