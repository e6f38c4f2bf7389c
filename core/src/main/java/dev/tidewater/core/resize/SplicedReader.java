package dev.tidewater.core.resize;

import dev.tidewater.core.log.ForwardingReader;
import dev.tidewater.core.log.ForwardingRecord;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.model.Splice;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Reads an added lane from before its [Splice].
final class SplicedReader extends ForwardingReader {
    private record Shifted(LogRecord record) implements ForwardingRecord {
        @Override
        public long offset() {
            return record.offset() + Splice.SHIFT;
        }

        @Override
        public long timestampMs() {
            return record.timestampMs();
        }

        @Override
        public boolean isStampedByBroker() {
            return record.isStampedByBroker();
        }
    }

    private final LongSupplier end;
    private final Supplier<LogReader> own;
    private boolean isBefore = true;

    /// @param end that of the `former` partition, which is [Long#MAX_VALUE] until the takeover
    /// @param own opens the lane's own partition
    SplicedReader(LogReader former, LongSupplier end, Supplier<LogReader> own) {
        super(former);
        this.end = end;
        this.own = own;
    }

    @Override
    public @Nullable LogRecord peek() {
        LogRecord record = records.peek();
        if (!isBefore) {
            return record;
        }
        if ((record == null ? records.position() : record.offset()) < end.getAsLong()) {
            return record == null ? null : new Shifted(record);
        }
        records.close();
        records = own.get();
        isBefore = false;
        return records.peek();
    }

    @Override
    public long position() {
        return records.position() + (isBefore ? Splice.SHIFT : 0);
    }

    /// The lane that keeps the former partition's number watches that one for losses.
    @Override
    public @Nullable Landmark landmark() {
        return isBefore ? null : records.landmark();
    }

    @Override
    public Reach previewFrom(long offset, Predicate<LogRecord> visitor) {
        return isBefore ? Reach.FULL : records.previewFrom(offset, visitor);
    }

    @Override
    public void preview(int limit, Consumer<LogRecord> visitor) {
        records.preview(
                limit,
                !isBefore
                        ? visitor
                        : record -> {
                            if (record.offset() < end.getAsLong()) {
                                visitor.accept(new Shifted(record));
                            }
                        });
    }
}
