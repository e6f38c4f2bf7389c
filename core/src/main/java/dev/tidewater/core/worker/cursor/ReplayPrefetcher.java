package dev.tidewater.core.worker.cursor;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.input.InputRecord;
import dev.tidewater.core.input.Intake;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.schedule.Quantum;
import java.util.ArrayDeque;
import java.util.Deque;

/// Rehearses the events beyond those that a [Detour] can see, with a reader of its own, while a takeover's cells are
/// still in the store. A taker has few of a lane's bins, so what its cursor has fetched holds only a handful of cold
/// cells, and each handful would cost a trip. See `journal/both-copies.md`.
///
/// It only starts reads, and so changes no result.
final class ReplayPrefetcher implements AutoCloseable {
    /// Enough to keep the store's queue full, and so few that their cells are still in memory when they are needed.
    private static final int MOST_COLD = 1024;

    private final ReadAhead records;
    private final InputPreview preview;
    private final Intake intake;
    private final CursorMembers members;
    private final Quantum quantum;

    /// The offsets of the events ahead of the cursor that have met a cold cell.
    private final Deque<Long> cold = new ArrayDeque<>();

    private boolean hasMetGap;

    ReplayPrefetcher(ReadAhead records, InputPreview preview, Intake intake, CursorMembers members, Quantum quantum) {
        this.records = records;
        this.preview = preview;
        this.intake = intake;
        this.members = members;
        this.quantum = quantum;
    }

    /// @param position where the cursor waits
    /// @param seenThrough the last record that a detour has rehearsed
    void advance(long position, long seenThrough) {
        while (!cold.isEmpty() && cold.getFirst() < position) {
            cold.removeFirst();
        }
        // Opening a reader costs a fetch, so one that only a detour has overtaken passes over what that has seen.
        records.closeIfAtOrBefore(position);
        long afterOffset = records.isOpen() ? position : Math.max(position, seenThrough);
        try {
            for (int left = Lookahead.MAX_RECORDS; left > 0 && mayGoOn(); left--) {
                LogRecord record = records.peekAfter(afterOffset);
                if (record == null) {
                    return;
                }
                if (record.offset() > seenThrough) {
                    rehearse(preview.classify(record));
                }
                records.advance();
            }
        } catch (LogGapException _) {
            hasMetGap = true; // It is for the cursor to find, when it gets there.
            records.close();
        }
    }

    private boolean mayGoOn() {
        return !hasMetGap && cold.size() < MOST_COLD && quantum.hasTime();
    }

    private void rehearse(InputRecord record) {
        Holding holding = record.isTick() ? null : members.get(record.bin());
        if (holding != null && !Detour.hasApplied(holding, record)) {
            Holding.Copy copy = requireNonNull(holding.copy());
            if (!intake.rehearse(copy.bin, record, copy.latestMs())
                    && copy.bin.cells().hasStartedFetch()) {
                cold.addLast(record.offset());
            }
        }
    }

    @Override
    public void close() {
        records.close();
        cold.clear();
    }
}
