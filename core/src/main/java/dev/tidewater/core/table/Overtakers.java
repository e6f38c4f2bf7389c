package dev.tidewater.core.table;

import dev.tidewater.api.table.DeclaredTable;
import dev.tidewater.core.log.LogRecord;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/// Lets a partition's changes take effect at their own times, although a record before them is dated later. That one
/// then replaces none of them.
final class Overtakers {
    private static final int LOOK_AHEAD_RECORDS = 8_192;

    private final DeclaredTable<?, ?> table;
    private final PartitionFeed partition;

    /// By key, the offset of the last change that has been taken ahead of its turn.
    private final Map<ByteBuffer, Long> taken = new HashMap<>();

    private long takenTo;
    private long nextMs = Long.MAX_VALUE;

    Overtakers(DeclaredTable<?, ?> table, PartitionFeed partition) {
        this.table = table;
        this.partition = partition;
    }

    /// Hands on the fetched changes whose time is just this one. One that is late already waits for its turn.
    void take(long dueMs, Consumer<LogRecord> receiver) {
        nextMs = Long.MAX_VALUE;
        partition.preview(LOOK_AHEAD_RECORDS, record -> {
            long effectiveMs = table.effectiveMs(record.timestampMs());
            if (effectiveMs > dueMs) {
                nextMs = Math.min(nextMs, effectiveMs);
            } else if (effectiveMs == dueMs
                    && record.key().length() > 0
                    && taken.getOrDefault(keyOf(record), -1L) < record.offset()) {
                taken.put(keyOf(record), record.offset());
                takenTo = Math.max(takenTo, record.offset() + 1);
                receiver.accept(record);
            }
        });
    }

    /// For the record whose turn has come. Returns whether it has been taken already, or replaced.
    boolean havePassed(LogRecord record) {
        return !taken.isEmpty()
                && record.key().length() > 0
                && (taken.remove(keyOf(record), record.offset())
                        || taken.getOrDefault(keyOf(record), -1L) > record.offset());
    }

    /// When the next of the changes that [#take] has seen is due.
    long nextMs() {
        return nextMs;
    }

    TableProgress.Place place() {
        TableProgress.Place inTurn = partition.place();
        return new TableProgress.Place(inTurn.offset(), inTurn.landmark(), takenTo > inTurn.offset() ? takenTo : 0);
    }

    private ByteBuffer keyOf(LogRecord record) {
        return ByteBuffer.wrap(table.plainKey(record.key().toArray()));
    }
}
