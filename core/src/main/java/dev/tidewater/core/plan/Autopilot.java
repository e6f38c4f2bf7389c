package dev.tidewater.core.plan;

/// Decides when to rebalance unasked. It does not flap, because it acts only on an imbalance well beyond the one that
/// plans leave, only once that has lasted, and only after a rest in which the last plan's effect has been measured.
public final class Autopilot {
    /// For how long it leaves a bin where it has put it, unless a worker is overloaded. Load that comes and goes then
    /// moves other bins each time, until every worker has some of each kind.
    public static final long SETTLED_MS = 1_800_000;

    private static final double TRIGGER = 2.5 * Planner.TOLERANCE;

    /// How badly the cluster needs a plan.
    public enum Need {
        NONE(20_000, 60_000),
        /// A worker has no bins.
        IDLE_WORKER(5_000, 0),
        /// A worker is overloaded, which has taken some seconds to tell.
        RELIEF(0, 3_000);

        private final long lastingMs;
        private final long restMs;

        Need(long lastingMs, long restMs) {
            this.lastingMs = lastingMs;
            this.restMs = restMs;
        }
    }

    private long calmMs;
    private long restingSinceMs;

    public Autopilot(long nowMs) {
        calmMs = nowMs;
        restingSinceMs = nowMs - Need.NONE.restMs;
    }

    /// Notes that bins are moving, so that what is measured is about to change.
    public void rest(long nowMs) {
        calmMs = nowMs;
        restingSinceMs = nowMs;
    }

    /// Returns whether to rebalance now.
    ///
    /// @param imbalance see [Planner#imbalance]
    public boolean observe(double imbalance, Need need, long nowMs) {
        if (imbalance <= (need == Need.NONE ? TRIGGER : Planner.TOLERANCE)) {
            calmMs = nowMs;
            return false;
        }
        if (nowMs - calmMs < need.lastingMs || nowMs - restingSinceMs < need.restMs) {
            return false;
        }
        rest(nowMs);
        return true;
    }
}
