package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.schedule.Quantum;

/// Uses a source cursor's spare time to go over the bins that will soon have something due, a few times a second. It
/// changes no result.
final class Preparation {
    private static final long INTERVAL_MS = 250;
    private static final long SORTING_HORIZON_MS = 1_000;
    private static final long DRAFTING_HORIZON_MS = 2_000;
    private static final int SORTED_PER_ITEM = 4;
    /// A table is worth a draft if its rows would fill one part in so many of a full turn.
    private static final int DRAFTS_PER_TURN = 32;

    private static final int RESTING = -1;

    private interface Step {
        /// Readies some of what a bin has due by a time. Returns the items done, which are 0 if no more is to do.
        int take(Bin bin, long throughMs);
    }

    private final Timetable timetable;
    private final Quantum quantum;
    private final long horizonMs;
    private final Step step;
    private long begunMs = Long.MIN_VALUE / 2;
    private int nextBin = RESTING;

    private Preparation(Timetable timetable, Quantum quantum, long horizonMs, Step step) {
        this.timetable = timetable;
        this.quantum = quantum;
        this.horizonMs = horizonMs;
        this.step = step;
    }

    /// Sorts timers. When they fall due, an event can then find its key's at once.
    static Preparation sortingTimers(Timetable timetable, Quantum quantum) {
        Step sort = (bin, throughMs) -> Math.ceilDiv(bin.prepareThrough(throughMs), SORTED_PER_ITEM);
        return new Preparation(timetable, quantum, SORTING_HORIZON_MS, sort);
    }

    /// Works out the outputs of windows that have stopped changing, so that their closing only has to send them.
    static Preparation draftingWindows(Timetable timetable, Quantum quantum, BinRunner runner, int fullTurnItems) {
        int leastRows = fullTurnItems / DRAFTS_PER_TURN;
        Step draft = (bin, throughMs) -> runner.draft(bin, throughMs, leastRows, quantum.items(), quantum::hasTime);
        return new Preparation(timetable, quantum, DRAFTING_HORIZON_MS, draft);
    }

    /// @param laneMs the cursor's time
    void advance(long laneMs) {
        if (nextBin != RESTING) {
            prepareSome(laneMs);
        } else if (laneMs - begunMs >= INTERVAL_MS) {
            begunMs = laneMs;
            nextBin = 0;
        }
    }

    private void prepareSome(long laneMs) {
        long throughMs = begunMs + horizonMs;
        for (Holding holding; laneMs < throughMs && (holding = timetable.firstDueBy(throughMs, nextBin)) != null; ) {
            if (!quantum.remains()) {
                return;
            }
            int items = step.take(CursorMembers.binOf(holding), throughMs);
            quantum.spendOnGlance();
            holding.countItems(quantum.spend(items));
            if (items == 0) {
                nextBin = holding.number + 1;
            }
        }
        nextBin = RESTING;
    }
}
