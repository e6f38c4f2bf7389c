package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bin.Rehearsed;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.schedule.Quantum;

/// Rehearses the next timers and waiting records of a cursor's bins while one of them waits for a cold cell, so that
/// their reads share its trip. Timers that follow from events are seldom due together, and would each take their own.
///
/// A search begins when an entry meets a cell that nobody has asked for. It goes on only while it finds cold cells,
/// so a cell that is cold by way of exception costs little. This changes no result.
final class AgendaSearch {
    private static final long AHEAD_MS = 5_000;
    private static final int ENTRIES_PER_BIN = 256;
    /// Bounds the cells that are fetched ahead of their use.
    private static final int MOST_ENTRIES = 8_192;

    private static final int FIRST_RUNS = 128;
    private static final int RUNS_PER_COLD_ENTRY = 32;

    private final BinRunner runner;
    private final Timetable timetable;
    private final Quantum quantum;
    private int firstBin;
    private int nextBin;
    private boolean hasWrapped;
    private int entriesLeft;
    private int runsLeft;

    AgendaSearch(BinRunner runner, Timetable timetable, Quantum quantum) {
        this.runner = runner;
        this.timetable = timetable;
        this.quantum = quantum;
    }

    /// Begins or goes on, as far as the quantum allows, while this bin's first entry waits.
    void whileWaiting(Holding waiting) {
        if (runner.takeSurprise()) {
            firstBin = waiting.number;
            nextBin = firstBin;
            hasWrapped = false;
            entriesLeft = MOST_ENTRIES;
            runsLeft = FIRST_RUNS;
        }
        long throughMs = timetable.nextDueMs() + AHEAD_MS;
        while (entriesLeft > 0 && runsLeft > 0 && quantum.remains()) {
            Holding holding = timetable.firstDueBy(throughMs, nextBin);
            if (hasWrapped && (holding == null || holding.number >= firstBin)) {
                entriesLeft = 0;
            } else if (holding == null) {
                hasWrapped = true;
                nextBin = 0;
            } else {
                rehearse(holding, throughMs);
            }
        }
    }

    private void rehearse(Holding holding, long throughMs) {
        Rehearsed done = runner.rehearseDue(CursorMembers.binOf(holding), throughMs, ENTRIES_PER_BIN, quantum::hasTime);
        timetable.setAlarm(holding);
        holding.countItems(quantum.spend(done.run()));
        quantum.spendOnGlance();
        entriesLeft -= done.seen();
        runsLeft += done.cold() * RUNS_PER_COLD_ENTRY - done.run();
        nextBin = holding.number + 1;
    }
}
