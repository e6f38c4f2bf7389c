package dev.tidewater.core.coordinator.losses;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.wire.Origin;

/// Finds out whether a bridge has copied records to a lane since that went back. Bins that applied those would drop
/// the lost copies as repeats when they come again. So they pass over all since their checkpoints, and get it anew.
///
/// Only a lane before format 4 needs it. Later ones pass over just what has come since the loss.
final class LaterCopies {
    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);

    private final LogReader reader;
    private final long end;
    private boolean areThere;
    private boolean isDone;

    LaterCopies(Log log, Partition lane, long from, long end) {
        this.reader = log.read(lane, from, Log.Isolation.REPLICATED);
        this.end = end;
    }

    /// Reads on, and returns whether it knows.
    boolean advance() {
        if (isDone) {
            return true;
        }
        for (LogRecord record; !areThere && reader.position() < end && (record = reader.peek()) != null; ) {
            areThere = record.header(ORIGIN_HEADER) != null;
            reader.advance();
        }
        isDone = areThere || reader.position() >= end;
        if (isDone) {
            reader.close();
        }
        return isDone;
    }

    boolean areThere() {
        return areThere;
    }
}
