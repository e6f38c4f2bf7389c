package dev.tidewater.kafka;

import dev.tidewater.core.base.Clock;

/// The time of the current pass over a log's work, and the earliest time at which some of that work asked for
/// another pass. Times count from the log's opening, so that 0 is always in the past.
final class LoopTime {
    static final long MS = 1_000_000;
    static final long SECOND = 1000 * MS;

    /// Is read anew each time, so that it shows a pause within a pass.
    final Clock exact = new Clock() {
        @Override
        public long nowNs() {
            return exactNs();
        }

        @Override
        public long wallMs() {
            return System.currentTimeMillis();
        }
    };

    private final long originNs = System.nanoTime() - 1;
    private long nowNs = 1;
    private long wakeNs = Long.MAX_VALUE;

    /// Starts a pass over all the work, which will ask anew for the next.
    void startPass() {
        catchUp();
        wakeNs = Long.MAX_VALUE;
    }

    /// Reads the clock, and keeps what the last pass asked for.
    void catchUp() {
        nowNs = exactNs();
    }

    long nowNs() {
        return nowNs;
    }

    long exactNs() {
        return System.nanoTime() - originNs;
    }

    /// Whether `timeNs` has come. If not, there will be a pass when it does.
    boolean reached(long timeNs) {
        if (nowNs >= timeNs) {
            return true;
        }
        wakeAt(timeNs);
        return false;
    }

    /// Whether `earliestNs` has come. If not, there will be a pass by `latestNs`. What can wait that long then shares a
    /// wake-up with whatever comes between.
    boolean reached(long earliestNs, long latestNs) {
        if (nowNs >= earliestNs) {
            return true;
        }
        wakeAt(latestNs);
        return false;
    }

    void wakeAt(long timeNs) {
        wakeNs = Math.min(wakeNs, timeNs);
    }

    long wakeNs() {
        return wakeNs;
    }
}
