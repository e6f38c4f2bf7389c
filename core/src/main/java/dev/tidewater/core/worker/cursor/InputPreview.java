package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.input.InputRecord;
import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.wire.Control;
import org.jspecify.annotations.Nullable;

/// Reads the records ahead of a cursor as the cursor will, without passing any.
final class InputPreview {
    private final LaneInput input;
    private final Upgrades upgrades;
    private final @Nullable Stamps stamps;
    private final FrontierGate gate;
    private final InputRecord ahead;

    InputPreview(LaneInput input, Upgrades upgrades, @Nullable Stamps stamps, FrontierGate gate) {
        this.gate = gate;
        this.input = input;
        this.upgrades = upgrades;
        this.stamps = stamps;
        this.ahead = input.newRecord();
    }

    /// The result is valid until the next call.
    InputRecord classify(LogRecord record) {
        return input.classify(record, ahead);
    }

    /// The lane's time at a record ahead of the cursor, or [Long#MAX_VALUE] if nothing may be run from there on.
    long timeAt(InputRecord record, long beforeMs) {
        if (beforeMs == Long.MAX_VALUE || (stamps != null && !stamps.isSound(record.record(), beforeMs))) {
            return Long.MAX_VALUE;
        }
        // Only a lane that waits passes a frontier, whose own stamp does not count there.
        long atMs = record.control() instanceof Control.Frontier
                ? beforeMs
                : Math.max(beforeMs, record.record().timestampMs());
        boolean mayRun = record.offset() < upgrades.announcements.nextOffset()
                && upgrades.isLoadedThrough(atMs)
                && atMs < upgrades.erasureMs()
                && input.mayRunAhead(record, beforeMs, atMs, gate.clears(record.offset(), atMs));
        return mayRun ? atMs : Long.MAX_VALUE;
    }
}
