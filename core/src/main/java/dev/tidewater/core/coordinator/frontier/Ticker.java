package dev.tidewater.core.coordinator.frontier;

import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;

/// Appends ticks to one source lane, for exchanges that wait on its time.
///
/// Ticks that have no effect, because an owner is down or the broker's clock is behind, come ever more slowly.
final class Ticker {
    private static final long LEAST_GAP_MS = 10;
    private static final long MOST_GAP_MS = 1_000;

    /// By how much a lane's next report must be overdue before the lane counts as quiet, at the least.
    private static final long QUIET_MS = 3;

    private final Runnable append;
    private final Appender appender;
    private long lastTickMs = Member.NEVER;
    private long gapMs;
    /// What the last tick was to take the lane's frontier past.
    private long aimMs;

    /// The lane's time is known to have come this far, and that was learnt then.
    private long reachedMs;

    private long reachedAtMs = Member.NEVER;

    Ticker(LaneId lane, Appender appender, Signer signer) {
        this.appender = appender;
        this.append = () -> new Control.Tick().appendTo(appender, signer, lane);
    }

    /// Takes in any writer's frontier in the lane, for any exchange.
    void onReport(long timeMs, long nowMs) {
        if (timeMs > reachedMs) {
            reachedMs = timeMs;
            reachedAtMs = nowMs;
        }
    }

    /// For when the lane's time may have gone back.
    void forgetTimes() {
        aimMs = 0;
        reachedMs = 0;
    }

    /// Whether the lane's own time stands still short of a want. Otherwise its frontier waits for some writer's
    /// output, which no tick speeds up.
    boolean isQuietBefore(long wantedMs, long reportIntervalMs, long nowMs) {
        return reachedMs <= wantedMs
                && nowMs - reachedAtMs > reportIntervalMs + Math.max(QUIET_MS, reportIntervalMs / 2);
    }

    /// Returns whether it appended a tick.
    ///
    /// @param wantedMs what the lane's frontier, now `frontierMs`, has to pass
    boolean maybeTick(long wantedMs, long frontierMs, long reportIntervalMs, long nowMs) {
        boolean helped = frontierMs > aimMs;
        if (nowMs - lastTickMs < (helped ? reportIntervalMs : gapMs) || appender.acknowledged() < appender.appended()) {
            return false;
        }
        gapMs = helped ? LEAST_GAP_MS + reportIntervalMs : Math.min(MOST_GAP_MS, gapMs * 2 + LEAST_GAP_MS);
        aimMs = wantedMs;
        lastTickMs = nowMs;
        append.run();
        return true;
    }
}
