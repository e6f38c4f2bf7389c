package dev.tidewater.core.coordinator.resizing;

import dev.tidewater.core.resize.Pause;

/// How often one leader has tried a takeover in vain. Lanes can be seconds apart for good, behind open transactions or
/// a broker's clock, so each try gets more time than the last.
final class Tries {
    private static final int MOST = 10;
    private static final long FIRST_PATIENCE_MS = 1_000;
    private static final int MOST_DOUBLINGS = 5;
    /// A lane may be five seconds ahead of the clock.
    private static final int MOST_NOTICE_DOUBLINGS = 2;

    private int rehearsals;
    private int pauses;
    private long restUntilMs = Long.MIN_VALUE;

    /// How long the lanes may take to reach a pause.
    long patienceMs(Pause pause) {
        return FIRST_PATIENCE_MS << Math.min(pause.isRehearsal() ? rehearsals : pauses, MOST_DOUBLINGS);
    }

    int noticeDoublings() {
        return Math.min(Math.max(rehearsals / 2, pauses), MOST_NOTICE_DOUBLINGS);
    }

    /// After a real pause, the job gets time to catch up.
    void onFailed(Pause pause, long nowMs) {
        if (pause.isRehearsal()) {
            rehearsals++;
        } else {
            restUntilMs = nowMs + 2 * patienceMs(pause);
            pauses++;
        }
    }

    boolean hasRested(long nowMs) {
        return nowMs >= restUntilMs;
    }

    boolean areUsedUp() {
        return rehearsals >= 2 * MOST || pauses >= MOST;
    }
}
