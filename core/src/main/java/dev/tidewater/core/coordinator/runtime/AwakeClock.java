package dev.tidewater.core.coordinator.runtime;

import dev.tidewater.core.base.Clock;

/// Counts only the time for which the coordinator ran. A pause of its own thus never looks like others' silence.
public final class AwakeClock implements Clock {
    /// Several times the longest that a coordinator idles.
    private static final long LONGEST_GAP_NS = 250_000_000;

    private final Clock clock;
    private long lastNs;
    private long awakeNs;

    public AwakeClock(Clock clock) {
        this.clock = clock;
        this.lastNs = clock.nowNs();
    }

    /// Starts at 0.
    @Override
    public long nowNs() {
        long nowNs = clock.nowNs();
        awakeNs += Math.min(nowNs - lastNs, LONGEST_GAP_NS);
        lastNs = nowNs;
        return awakeNs;
    }

    @Override
    public long wallMs() {
        return clock.wallMs();
    }
}
