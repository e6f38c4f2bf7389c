package dev.tidewater.tools.load;

/// Load that moves between four time zones. Every fourth lane is in the same zone, and each minute the next zone sends
/// 70% of all events. Keys that are hashed would spread a zone over all bins, so this is the hard case.
final class RushHours {
    private static final int ZONES = 4;
    private static final double RUSH_SHARE = 0.7;
    private static final long TURN_US = 60_000_000;

    private volatile long fromUs = Long.MAX_VALUE;

    void begin(long nowUs) {
        fromUs = nowUs;
    }

    /// What a lane sends, over what it would with an even load.
    double factor(int lane, long nowUs) {
        long sinceUs = nowUs - fromUs;
        if (sinceUs < 0) {
            return 1;
        }
        return ZONES * (sinceUs / TURN_US % ZONES == lane % ZONES ? RUSH_SHARE : (1 - RUSH_SHARE) / (ZONES - 1));
    }
}
