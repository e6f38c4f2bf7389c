package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.schedule.Quantum;

/// Uses a source cursor's spare time to sort the next second's timers in every bin, a few times a second. When they
/// fall due, an event can then find its key's at once. It runs no job code, and changes no result.
final class TimerSorter {
    private static final long HORIZON_MS = 1_000;
    private static final long INTERVAL_MS = 250;
    private static final int ENTRIES_PER_ITEM = 4;
    private static final int RESTING = -1;

    private final Timetable timetable;
    private final Quantum quantum;
    private long begunMs = Long.MIN_VALUE / 2;
    private int nextBin = RESTING;

    TimerSorter(Timetable timetable, Quantum quantum) {
        this.timetable = timetable;
        this.quantum = quantum;
    }

    /// Nothing may be due at `laneMs`, the cursor's time.
    void prepare(long laneMs) {
        if (nextBin != RESTING) {
            sortSome(laneMs);
        } else if (laneMs - begunMs >= INTERVAL_MS) {
            begunMs = laneMs;
            nextBin = 0;
        }
    }

    private void sortSome(long laneMs) {
        long throughMs = begunMs + HORIZON_MS;
        for (Holding holding; laneMs < throughMs && (holding = timetable.firstDueBy(throughMs, nextBin)) != null; ) {
            if (!quantum.remains()) {
                return;
            }
            int handled = CursorMembers.binOf(holding).prepareThrough(throughMs);
            quantum.spendOnGlance();
            holding.countItems(quantum.spend(handled / ENTRIES_PER_ITEM));
            if (handled == 0) {
                nextBin = holding.number + 1;
            }
        }
        nextBin = RESTING;
    }
}
