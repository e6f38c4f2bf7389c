package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.input.InputRecord;
import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.worker.holding.Holding;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/// Looks for more suspects while a cursor waits at a new one, so that their decisions share one trip to the ledger.
///
/// It tries only each key's next input, at that input's own time. That is the very call that the bin will make, so
/// unlike a rehearsal's its failure counts. A success has no effect.
final class SuspectSearch {
    private static final int ENTRIES_PER_BIN = 256;

    private final LaneInput input;
    private final CursorMembers members;
    private final Set<Integer> keys = new HashSet<>();
    /// The lane's time where it stands, or [Long#MAX_VALUE] once it cannot tell what runs the next event.
    private long timeMs;

    private SuspectSearch(LaneInput input, CursorMembers members, long timeMs) {
        this.input = input;
        this.members = members;
        this.timeMs = timeMs;
    }

    /// Goes through the events that the reader has fetched.
    static void inEvents(
            LaneInput input,
            CursorMembers members,
            InputPreview preview,
            LogReader records,
            long laneMs,
            BooleanSupplier hasTime) {
        if (input.runner.suspects().callForSearch()) {
            SuspectSearch search = new SuspectSearch(input, members, laneMs);
            records.preview(Lookahead.MAX_RECORDS, record -> search.pass(preview.classify(record), preview, hasTime));
            input.runner.suspects().endSearch();
        }
    }

    private void pass(InputRecord record, InputPreview preview, BooleanSupplier hasTime) {
        timeMs = preview.timeAt(record, timeMs);
        Holding holding = members.get(record.bin());
        if (timeMs == Long.MAX_VALUE || holding == null || Detour.hasApplied(holding, record)) {
            return;
        }
        Bin bin = CursorMembers.binOf(holding);
        if (keys.add(record.keyHash())
                && bin.nextDueMs() > timeMs
                && input.runner.suspects().hasRoom()
                && hasTime.getAsBoolean()) {
            input.intake.tryEvent(bin, record, timeMs);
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
