package dev.tidewater.core.log;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Leaves all but [#peek] to another reader.
public abstract class ForwardingReader implements LogReader {
    protected LogReader records;

    protected ForwardingReader(LogReader records) {
        this.records = records;
    }

    @Override
    public void advance() {
        records.advance();
    }

    @Override
    public void advance(int count) {
        records.advance(count);
    }

    @Override
    public long position() {
        return records.position();
    }

    @Override
    public boolean atEnd() {
        return records.atEnd();
    }

    @Override
    public @Nullable Landmark landmark() {
        return records.landmark();
    }

    @Override
    public void preview(int limit, Consumer<LogRecord> visitor) {
        records.preview(limit, visitor);
    }

    @Override
    public long decompressedBytes() {
        return records.decompressedBytes();
    }

    @Override
    public void dropDecompressed() {
        records.dropDecompressed();
    }

    @Override
    public void gather(long intervalMs) {
        records.gather(intervalMs);
    }

    @Override
    public void close() {
        records.close();
    }
}
