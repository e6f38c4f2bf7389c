package dev.tidewater.testkit;

/// The time of a source's lane. It is the largest timestamp so far, except while the lane waits for the copies of
/// misplaced records: on trial when the rules for them begin, and for good once the source has had one.
final class LaneClock {
    private long timeMs = Long.MIN_VALUE;
    private long stampMs = Long.MIN_VALUE;
    private int trialLeft;
    private boolean hasStrays;

    /// Has it wait from the next record on, for so many events at most.
    void beginTrial(int events, long atMs) {
        trialLeft = events;
        timeMs = Math.max(timeMs, atMs);
    }

    /// @param isKeyed whether the record has a key
    /// @param isStray whether it is misplaced, under rules that wait for such records
    void accept(long timestampMs, Signal signal, boolean isKeyed, boolean isStray) {
        if (signal instanceof Signal.Frontier(long passedMs) && waits()) {
            timeMs = Math.max(timeMs, passedMs - 1);
            stampMs = Math.max(stampMs, timeMs);
            return;
        }
        stampMs = Math.max(stampMs, timestampMs);
        hasStrays |= isStray || signal instanceof Signal.Dated || signal instanceof Signal.Await;
        trialLeft = signal instanceof Signal.Proceed ? 0 : Math.max(0, trialLeft - (isKeyed ? 1 : 0));
        timeMs = waits() ? Math.max(timeMs, 1) : stampMs;
    }

    boolean waits() {
        return hasStrays || trialLeft > 0;
    }

    long timeMs() {
        return timeMs;
    }

    /// The own time of the last record, unless that is a copy.
    long stampMs() {
        return stampMs;
    }
}
