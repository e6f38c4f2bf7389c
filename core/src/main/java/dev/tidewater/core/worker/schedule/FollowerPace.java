package dev.tidewater.core.worker.schedule;

import dev.tidewater.core.model.Clock;

/// Paces a lane's followers while they replay what their checkpoint lacks, so that owners' latency does not show it.
///
/// The replay runs a few times faster than the lane did, which bounds its load on the machine and on the brokers.
public final class FollowerPace {
    private static final long MS = 1_000_000;
    private static final double SPEED = 4;
    /// The speed grows by one for each such time that a follower is behind, so a long way takes little longer.
    private static final double BEHIND_MS_PER_SPEED = 5_000;
    /// A quiet lane's time jumps, and there is no load in that to spread out.
    private static final long LONGEST_REST_NS = 2 * MS;

    private final Clock clock;
    private long dueNs = Long.MIN_VALUE / 2;
    private boolean isResting;

    public FollowerPace(Clock clock) {
        this.clock = clock;
    }

    /// Whether a follower may have a turn now.
    public boolean mayGoOn() {
        isResting = clock.nowNs() < dueNs;
        return !isResting;
    }

    /// Notes how far a slice has moved a follower's time.
    public void onReplayed(long fromMs, long toMs) {
        double speed = SPEED + Math.max(clock.wallMs() - toMs, 0) / BEHIND_MS_PER_SPEED;
        // The thread sleeps for whole milliseconds, and a little credit makes up for that.
        dueNs = Math.max(dueNs, clock.nowNs() - LONGEST_REST_NS)
                + Math.min((long) ((toMs - fromMs) / speed * MS), LONGEST_REST_NS);
    }

    /// Whether the last turn was refused, so that the thread has to wake for the next.
    public boolean isResting() {
        return isResting;
    }
}
