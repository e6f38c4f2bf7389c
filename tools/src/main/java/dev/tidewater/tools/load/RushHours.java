package dev.tidewater.tools.load;

import java.time.Duration;

/// Load that moves between four time zones. Every fourth lane is in the same zone, and in each turn the next zone sends
/// 70% of all events. Keys that are hashed would spread a zone over all bins, so this is the hard case.
final class RushHours {
    static final Duration USUAL_TURN = Duration.ofMinutes(1);

    private static final int ZONES = 4;
    private static final double RUSH_SHARE = 0.7;

    private static final double SURGE = 3;

    /// The last two are the factors of the zone whose turn it is, and of the others.
    private record Span(long fromUs, long untilUs, long turnUs, double rush, double calm) {}

    private volatile Span span = new Span(0, 0, 1, 1, 1);

    void set(long fromUs, long untilUs, Duration turn) {
        span = new Span(
                fromUs, untilUs, turn.toNanos() / 1000, ZONES * RUSH_SHARE, ZONES * (1 - RUSH_SHARE) / (ZONES - 1));
    }

    /// Has the first zone send three times as much for good, and the others as much as ever.
    void surge(long fromUs) {
        span = new Span(fromUs, Long.MAX_VALUE, Long.MAX_VALUE, SURGE, 1);
    }

    /// What a lane sends, over what it would with an even load.
    double factor(int lane, long nowUs) {
        Span now = span;
        if (nowUs < now.fromUs || nowUs >= now.untilUs) {
            return 1;
        }
        boolean rushes = (nowUs - now.fromUs) / now.turnUs % ZONES == lane % ZONES;
        return rushes ? now.rush : now.calm;
    }
}
