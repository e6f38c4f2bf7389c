package dev.tidewater.core.plan;

/// Decides when to rebalance unasked. It does not flap, because it acts only on an imbalance well beyond the one that
/// plans leave, only once that has lasted, and only after a rest in which the last plan's effect has been measured.
public final class Autopilot {
    private static final double TRIGGER = 2.5 * Planner.TOLERANCE;
    private static final long LASTING_MS = 20_000;
    private static final long REST_MS = 60_000;
    /// Both times, while a worker lags or has no bins.
    private static final long URGENT_MS = 5_000;

    private long calmMs;
    private long restingSinceMs;

    public Autopilot(long nowMs) {
        calmMs = nowMs;
        restingSinceMs = nowMs - REST_MS;
    }

    /// Notes that bins are moving, so that what is measured is about to change.
    public void rest(long nowMs) {
        calmMs = nowMs;
        restingSinceMs = nowMs;
    }

    /// Returns whether to rebalance now.
    ///
    /// @param imbalance see [Planner#imbalance]
    public boolean observe(double imbalance, boolean urgent, long nowMs) {
        if (imbalance <= (urgent ? Planner.TOLERANCE : TRIGGER)) {
            calmMs = nowMs;
            return false;
        }
        if (nowMs - calmMs < (urgent ? URGENT_MS : LASTING_MS) || (!urgent && nowMs - restingSinceMs < REST_MS)) {
            return false;
        }
        rest(nowMs);
        return true;
    }
}
