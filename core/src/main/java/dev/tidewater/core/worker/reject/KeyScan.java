package dev.tidewater.core.worker.reject;

import dev.tidewater.core.bin.Suspect;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;

/// Looks ahead of a cursor for an event with a suspect's key, up to a time.
final class KeyScan implements AutoCloseable {
    private static final int RECORDS_PER_TURN = 1024;

    private final LogReader records;
    private final Suspect suspect;
    private final long beforeMs;
    private boolean isFound;
    private boolean isOver;

    KeyScan(LogReader records, Suspect suspect, long beforeMs) {
        this.records = records;
        this.suspect = suspect;
        this.beforeMs = beforeMs;
    }

    /// Reads on, and returns whether it got anywhere.
    boolean advance() {
        if (isOver) {
            return false;
        }
        int count = 0;
        try {
            for (LogRecord record; !isOver && count < RECORDS_PER_TURN && (record = records.peek()) != null; count++) {
                boolean isInTime = record.timestampMs() < beforeMs;
                isFound = isInTime && suspect.hasKey(record.key());
                isOver = isFound || !isInTime;
                records.advance();
            }
        } catch (LogGapException _) {
            return false; // The cursor stops there too, and says why.
        }
        return count > 0;
    }

    boolean isFound() {
        return isFound;
    }

    boolean isOver() {
        return isOver;
    }

    @Override
    public void close() {
        records.close();
    }
}
