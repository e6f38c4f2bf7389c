package dev.tidewater.core.adoption;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import org.jspecify.annotations.Nullable;

/// Finds the copies that earlier holders have left in one partition of an adopted topic, beyond their last position.
final class TargetScan implements AutoCloseable {
    final Partition partition;
    final Offsets range;
    final RecordChecksums copies = new RecordChecksums();

    private final Log log;
    private final CopyHeader header;
    private final long stagedFrom;
    private LogReader reader;

    /// The offsets after the last copy that was found, and after the last record that Kafka has removed.
    private long foundTo;

    private long removedTo;

    TargetScan(Log log, Partition partition, Offsets range, CopyHeader header, long stagedFrom) {
        this.log = log;
        this.partition = partition;
        this.range = range;
        this.header = header;
        this.stagedFrom = stagedFrom;
        this.foundTo = range.from();
        this.reader = log.read(partition, range.from(), Log.Isolation.REPLICATED);
    }

    /// Returns whether it has read anything.
    boolean advance(int limit) {
        long before = reader.position();
        try {
            LogRecord record;
            for (int count = 0; count < limit && !isDone() && (record = reader.peek()) != null; count++) {
                long staged = header.offsetIn(record);
                // A consumer that sends a record to the topic again may keep its headers.
                if (staged >= stagedFrom && staged > copies.offset) {
                    copies.add(staged, record);
                    foundTo = record.offset() + 1;
                }
                reader.advance();
            }
            removedTo = Math.max(removedTo, reader.compactedTo());
        } catch (TrimmedException e) {
            removedTo = e.start();
            reader.close();
            reader = log.read(partition, e.start(), Log.Isolation.REPLICATED);
        }
        return reader.position() > before;
    }

    /// A batch that is no earlier than the last copy, if it has found any.
    @Nullable
    Landmark landmark() {
        return copies.offset < 0 ? null : reader.landmark();
    }

    boolean isDone() {
        return reader.position() >= range.to();
    }

    /// Whether retention or compaction has removed any of its records.
    boolean isThinned() {
        return removedTo > range.from();
    }

    /// Whether there may have been later copies than the last that it found.
    boolean mayHaveMissedCopies() {
        return Math.min(removedTo, range.to()) > foundTo;
    }

    @Override
    public void close() {
        reader.close();
    }
}
