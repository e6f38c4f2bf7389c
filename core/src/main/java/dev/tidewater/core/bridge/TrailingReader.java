package dev.tidewater.core.bridge;

import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Shows a partition as if it ended at a limit, which may move.
final class TrailingReader extends ForwardingReader {
    private final LongSupplier limit;
    private boolean isAtLimit;

    TrailingReader(LogReader records, LongSupplier limit) {
        super(records);
        this.limit = limit;
    }

    @Override
    public @Nullable LogRecord peek() {
        LogRecord record = records.peek();
        isAtLimit = record != null && record.offset() >= limit.getAsLong();
        return isAtLimit ? null : record;
    }

    @Override
    public boolean atEnd() {
        return isAtLimit || records.atEnd();
    }

    @Override
    public void preview(int count, Consumer<LogRecord> visitor) {
        long end = limit.getAsLong();
        records.preview(count, record -> {
            if (record.offset() < end) {
                visitor.accept(record);
            }
        });
    }
}
