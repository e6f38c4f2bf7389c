package dev.tidewater.core.adoption;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// Finds the last record of a [StateLog] that counts before an offset. That is nearly always the last record.
final class StateSearch<S extends Placed<S>> implements AutoCloseable {
    private static final int STRETCH = 8;

    private final Log log;
    private final Partition partition;
    private final Class<S> type;
    private @Nullable LogReader reader;
    private long start;
    private long from;
    private long to;
    private S found;

    StateSearch(Log log, Partition partition, long before, Class<S> type, S none) {
        this.type = type;
        this.found = none;
        this.log = log;
        this.partition = partition;
        beginStretch(before);
    }

    /// Null until it is known.
    @Nullable
    S result() {
        while (reader != null) {
            try {
                if (!readStretch(reader)) {
                    return null;
                }
                beginStretch(found.at() < 0 ? from : start);
            } catch (TrimmedException e) {
                start = e.start();
                beginStretch(to);
            }
        }
        return found;
    }

    private boolean readStretch(LogReader open) {
        for (LogRecord record; open.position() < to && (record = open.peek()) != null; open.advance()) {
            if (record.offset() < to) {
                found = Objects.requireNonNullElse(Placed.of(record, type), found);
            }
        }
        return open.position() >= to;
    }

    private void beginStretch(long before) {
        close();
        to = before;
        from = Math.max(start, before - STRETCH);
        reader = from < to ? log.read(partition, from, Log.Isolation.REPLICATED) : null;
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
