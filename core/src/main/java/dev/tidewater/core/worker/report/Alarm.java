package dev.tidewater.core.worker.report;

import dev.tidewater.core.message.Effort;

/// Notices within a few duty cycles that a thread has come to its limit. The writer then makes its next few reports
/// early, so that the leader has its evidence before a queue has grown. See `journal/controller.md`.
final class Alarm {
    /// The time between two looks, and so between early reports.
    static final long LOOK_US = 40_000;
    /// What the leader needs to tell a thread that keeps being stopped from one pause.
    private static final int EARLY_REPORTS = 7;
    /// The shares of a look's time that events take of a full thread, and that a stopped one is denied.
    private static final double FULL = 0.8;

    private static final double STOPPED = 0.5;
    /// A full thread that is denied less than this share owes that to its events.
    private static final double LITTLE = 0.2;
    /// For so long it counts as ringing, and a thread has to be calm for as long before it rings again.
    private static final long RINGING_US = 500_000;

    /// What the last look saw since the last report.
    private Effort seen = Effort.NONE;

    private int reportsLeft = EARLY_REPORTS;
    private long ringingUs;
    private long calmUs;
    private boolean ringsForEvents;

    /// @param spanUs since the last report
    boolean isLookDue(long spanUs) {
        return spanUs - seen.spanUs() >= LOOK_US;
    }

    /// Takes in where the time has gone since the last report, and returns whether the next one is due now.
    boolean look(Effort effort) {
        long spanUs = effort.spanUs() - seen.spanUs();
        boolean isAtLimit = effort.eventsUs() - seen.eventsUs() >= FULL * spanUs
                || effort.deniedUs() - seen.deniedUs() >= STOPPED * spanUs;
        if (isAtLimit && reportsLeft == EARLY_REPORTS) {
            ringsForEvents = effort.deniedUs() - seen.deniedUs() < LITTLE * spanUs;
        }
        seen = effort;
        ringingUs = isAtLimit && reportsLeft == EARLY_REPORTS ? RINGING_US : ringingUs - spanUs;
        calmUs = isAtLimit ? 0 : calmUs + spanUs;
        reportsLeft = calmUs >= RINGING_US ? EARLY_REPORTS : reportsLeft;
        // One look of the few may fall between two fetches.
        boolean isDue = reportsLeft > 0 && (isAtLimit || (isRinging() && calmUs == spanUs));
        reportsLeft -= isDue ? 1 : 0;
        return isDue;
    }

    void onReport() {
        seen = Effort.NONE;
    }

    boolean ringsForEvents() {
        return isRinging() && ringsForEvents;
    }

    boolean isRinging() {
        return ringingUs > 0;
    }
}
