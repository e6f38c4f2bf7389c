package dev.tidewater.core.calls;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.internal.graph.CallMessage;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// Reads what earlier holders have left of a partition of requests, and all that follows. Whatever it passes over
/// wrongly, as after a loss or a trim, is asked for again after a probe.
final class RequestReader implements AutoCloseable {
    private static final int MOST_PASSED = 1_024;

    /// @param stampMs the broker's
    record Next(long offset, long stampMs, CallMessage message) {}

    private final Log log;
    private final Partition partition;

    /// Below this offset, only the [#inherited] requests are read.
    private final long resumedAt;

    private final NavigableSet<Long> inherited;
    private LogReader reader;
    private @Nullable Next next;

    /// @param end the partition's, which lies before the recorded offsets if it has gone back
    RequestReader(Log log, Partition partition, CallProgress recorded, long end) {
        this.log = log;
        this.partition = partition;
        resumedAt = Math.min(recorded.next(), end);
        inherited = new TreeSet<>(recorded.open()).headSet(resumedAt, false);
        reader = log.read(partition, Math.min(recorded.neededFrom(), end), Log.Isolation.REPLICATED);
    }

    /// Null if none is at hand. It stays the same until [#advance].
    @Nullable
    Next peek() {
        try {
            LogRecord record;
            for (int count = 0; next == null && count < MOST_PASSED && (record = reader.peek()) != null; count++) {
                next = record.offset() >= resumedAt || inherited.contains(record.offset()) ? parsed(record) : null;
                if (next == null) {
                    reader.advance();
                }
            }
        } catch (TrimmedException e) {
            reader.close();
            reader = log.read(partition, e.start(), Log.Isolation.REPLICATED);
        }
        return next;
    }

    /// Null for a stranger's record.
    private static @Nullable Next parsed(LogRecord record) {
        if (OutputPosition.of(record) == null || record.value().length() < 0) {
            return null;
        }
        try {
            Slice value = record.value();
            CallMessage message = CallMessage.CODEC.decode(value.array(), value.offset(), value.length());
            return new Next(record.offset(), record.timestampMs(), message);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    void advance() {
        next = null;
        reader.advance(1);
    }

    /// It moves with each record that is passed, wanted or not.
    long position() {
        return reader.position();
    }

    /// See [CallProgress#next].
    long next() {
        return Math.max(resumedAt, reader.position());
    }

    /// The offsets of the earlier holders' requests that it has yet to pass.
    List<Long> inherited() {
        return inherited.stream().filter(offset -> offset >= reader.position()).toList();
    }

    @Override
    public void close() {
        reader.close();
    }
}
