package dev.tidewater.core.worker.cursor;

/// Whether a lane's events come so thickly that they move its time on about as soon as a tick would.
///
/// A tick is an append, which every replica and every reader then fetches. See `journal/requests.md`.
final class Inflow {
    /// The longest usual gap between the times of a flowing lane's events.
    private static final int FLOWING_GAP_MS = 20;
    /// One silence counts as no more than this, so that a stall of the broker does not bring the ticks back.
    private static final int LONGEST_GAP_MS = 4 * FLOWING_GAP_MS;

    private static final int SPARE_MS = 5;
    private static final int QUIET_MS = 5_000;

    private double usualGapMs = LONGEST_GAP_MS;
    private long latestMs;
    private long arrivedMs;

    void onEvent(long timeMs, long presentMs) {
        if (timeMs > latestMs) {
            usualGapMs += (Math.min(timeMs - latestMs, LONGEST_GAP_MS) - usualGapMs) / 8;
            latestMs = timeMs;
            arrivedMs = presentMs;
        }
    }

    boolean isQuiet(long presentMs) {
        return presentMs - latestMs >= QUIET_MS;
    }

    /// Until when a later event is worth waiting for, or 0 if none is.
    long expectedByMs() {
        return usualGapMs <= FLOWING_GAP_MS ? arrivedMs + (long) (3 * usualGapMs) + SPARE_MS : 0;
    }
}
