package dev.tidewater.core.worker.reject;

import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bin.Suspect;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;

/// Looks ahead of a cursor for an event with a suspect's key that has been applied, going by the time of its bin's last
/// output. Of that very millisecond only the bin's first event is sure to have been: a timer that always fails stops
/// its bin at the next event of its key, and must still be rejected.
final class KeyScan implements AutoCloseable {
    private static final int RECORDS_PER_TURN = 1024;

    private final LogReader records;
    private final Suspect suspect;
    private final BinRunner runner;
    private final long lastMs;
    private boolean isFound;
    private boolean isOver;

    KeyScan(LogReader records, Suspect suspect, BinRunner runner, long lastMs) {
        this.records = records;
        this.suspect = suspect;
        this.runner = runner;
        this.lastMs = lastMs;
    }

    /// Reads on, and returns whether it got anywhere.
    boolean advance() {
        if (isOver) {
            return false;
        }
        int count = 0;
        try {
            for (LogRecord record; !isOver && count < RECORDS_PER_TURN && (record = records.peek()) != null; count++) {
                boolean isInTime = record.timestampMs() <= lastMs;
                isFound = isInTime && suspect.hasKey(record.key());
                isOver = isFound || !isInTime || (record.timestampMs() == lastMs && isOfBin(record));
                records.advance();
            }
        } catch (LogGapException _) {
            return false; // The cursor stops there too, and says why.
        }
        return count > 0;
    }

    private boolean isOfBin(LogRecord record) {
        return !record.key().isNull() && runner.binOf(record) == suspect.bin;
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
