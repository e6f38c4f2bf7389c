package dev.tidewater.core.bridge;

import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// Reads a partition's backlog ahead of its copying, to learn the least timestamp that is still to be copied. It keeps
/// one timestamp for each block of offsets at most, so its memory does not depend on the records.
final class Scout implements AutoCloseable {
    /// The least timestamp of all that has been scanned after the block before. One has it that lies before `end`.
    private record Block(long end, long leastMs) {}

    private final LongFunction<LogReader> readFrom;
    private final int blockOffsets;
    private final ToLongFunction<LogRecord> stampOf;
    private final LongConsumer onStamp;

    /// Both their ends and their timestamps ascend.
    private final Deque<Block> blocks = new ArrayDeque<>();

    private @Nullable LogReader records;
    private long position;

    Scout(LongFunction<LogReader> readFrom, int blockOffsets, ToLongFunction<LogRecord> stampOf, LongConsumer onStamp) {
        this.stampOf = stampOf;
        this.readFrom = readFrom;
        this.blockOffsets = blockOffsets;
        this.onStamp = onStamp;
    }

    /// Scans up to `limit` records, and returns how many.
    ///
    /// @param copied the offset of the next record to be copied
    /// @param passedMs timestamps up to this are late already, and hold nothing back
    /// @param latestMs no record counts at a timestamp after this
    int scan(long copied, long passedMs, long latestMs, int limit) {
        if (records == null) {
            records = readFrom.apply(Math.max(position, copied));
        }
        int count = 0;
        for (LogRecord record; count < limit && (record = records.peek()) != null; records.advance(), count++) {
            long stampMs = stampOf.applyAsLong(record);
            onStamp.accept(stampMs);
            if (stampMs > passedMs && stampMs <= latestMs) {
                add(record.offset(), stampMs);
            }
        }
        position = records.position();
        return count;
    }

    private void add(long offset, long stampMs) {
        while (!blocks.isEmpty() && blocks.getLast().leastMs() >= stampMs) {
            blocks.removeLast();
        }
        if (blocks.isEmpty() || blocks.getLast().end() <= offset) {
            blocks.add(new Block((offset / blockOffsets + 1) * blockOffsets, stampMs));
        }
    }

    /// No record that it has scanned from this offset on has a lower timestamp, unless that was late already.
    long leastMs(long copied) {
        while (!blocks.isEmpty() && Math.min(blocks.getFirst().end(), position) <= copied) {
            blocks.removeFirst();
        }
        return blocks.isEmpty() ? Long.MAX_VALUE : blocks.getFirst().leastMs();
    }

    /// It has scanned all that is still to be copied before this offset.
    long position() {
        return position;
    }

    boolean atEnd() {
        return records != null && records.atEnd();
    }

    /// Gives up its reader until the next scan.
    @Override
    public void close() {
        if (records != null) {
            records.close();
            records = null;
        }
    }
}
