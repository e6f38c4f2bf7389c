package dev.tidewater.core.table;

import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Goes through records that a [PartitionFeed] has yet to pass. It fetches only those that the feed does not hold.
final class Stretch implements AutoCloseable {
    private static final int MOST_PREVIEWED = 8_192;

    private final PartitionFeed feed;
    private long position;
    private @Nullable LogReader reader;

    Stretch(PartitionFeed feed, long from) {
        this.feed = feed;
        this.position = from;
    }

    /// Shows some of the records before an offset, each once and in order. Returns whether it has shown all.
    boolean advanceTo(long end, Consumer<LogRecord> visitor) {
        position = Math.max(position, feed.place().offset());
        if (reader == null && position < end) {
            feed.preview(MOST_PREVIEWED, record -> show(record, end, visitor));
        }
        if (position < end) {
            reader = reader != null ? reader : feed.readFrom(position);
            fetch(reader, end, visitor);
        }
        if (position >= end) {
            close();
        }
        return position >= end;
    }

    private void fetch(LogReader records, long end, Consumer<LogRecord> visitor) {
        try {
            int count = 0;
            for (LogRecord record;
                    count < TopicScan.SLICE_RECORDS && (record = records.peek()) != null && record.offset() < end;
                    records.advance(), count++) {
                show(record, end, visitor);
            }
            LogRecord next = records.peek();
            position = Math.max(position, Math.min(end, next != null ? next.offset() : records.position()));
        } catch (LogGapException _) {
            position = end; // The feed has to go on, so that it meets the gap and deals with it.
        }
    }

    private void show(LogRecord record, long end, Consumer<LogRecord> visitor) {
        if (record.offset() >= position && record.offset() < end) {
            visitor.accept(record);
            position = record.offset() + 1;
        }
    }

    long position() {
        return position;
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
