package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.worker.holding.Holding;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Looks for more suspects while a cursor waits at a new one, so that their decisions share one trip to the ledger.
///
/// It tries only each key's next input, at that input's own time. That is the very call that the bin will make, so
/// unlike a rehearsal's its failure counts. A success has no effect.
final class SuspectSearch {
    private static final int ENTRIES_PER_BIN = 256;

    private final BinRunner runner;
    private final CursorMembers members;
    private final Set<Integer> keys = new HashSet<>();
    /// The lane's time where it stands, or [Long#MAX_VALUE] once it cannot tell what runs the next event.
    private long timeMs;

    private SuspectSearch(BinRunner runner, CursorMembers members, long timeMs) {
        this.runner = runner;
        this.members = members;
        this.timeMs = timeMs;
    }

    /// Goes through the events that the reader has fetched.
    static void inEvents(
            BinRunner runner,
            CursorMembers members,
            Upgrades upgrades,
            @Nullable Stamps stamps,
            LogReader records,
            long laneMs,
            BooleanSupplier hasTime) {
        if (runner.suspects().callForSearch()) {
            SuspectSearch search = new SuspectSearch(runner, members, laneMs);
            records.preview(Lookahead.MAX_RECORDS, record -> search.pass(record, upgrades, stamps, hasTime));
            runner.suspects().endSearch();
        }
    }

    private void pass(LogRecord record, Upgrades upgrades, @Nullable Stamps stamps, BooleanSupplier hasTime) {
        timeMs = Detour.timeAt(record, timeMs, upgrades, stamps, runner);
        Holding holding = members.get(runner.binOf(record));
        if (timeMs == Long.MAX_VALUE || holding == null || Detour.hasApplied(holding, record)) {
            return;
        }
        Bin bin = CursorMembers.binOf(holding);
        if (keys.add(record.keyHash())
                && bin.nextDueMs() > timeMs
                && runner.suspects().hasRoom()
                && hasTime.getAsBoolean()) {
            runner.tryEvent(bin, record, timeMs);
        }
    }

    /// Goes through the timers and waiting records that are due.
    static void inAgendas(BinRunner runner, Timetable timetable, BooleanSupplier hasTime) {
        if (runner.suspects().callForSearch()) {
            long dueMs = timetable.allDueBeforeMs() - 1;
            for (Holding holding = timetable.firstDueBy(dueMs, 0);
                    holding != null && runner.suspects().hasRoom();
                    holding = timetable.firstDueBy(dueMs, holding.number + 1)) {
                runner.tryDue(CursorMembers.binOf(holding), dueMs, ENTRIES_PER_BIN, hasTime);
                timetable.setAlarm(holding);
            }
            runner.suspects().endSearch();
        }
    }
}
