package dev.tidewater.core.table;

import dev.tidewater.core.log.LogRecord;
import dev.tidewater.internal.table.DeclaredTable;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Lets a partition's changes take effect at their own times, although a record before them is dated later. That one
/// then replaces none of them.
///
/// It surveys all that had reached Kafka in time for a version. It keeps no records, but only where each time's lie.
final class Overtakers implements AutoCloseable {
    private record Span(long from, long to) {}

    /// A key's last change that has counted ahead of its turn.
    ///
    /// @param isCertain false if an earlier leader may have found it late, and left it for its turn
    private record Taken(long offset, boolean isCertain) {}

    private final DeclaredTable<?, ?> table;
    private final PartitionFeed partition;
    private final Stretch survey;
    private final NavigableMap<Long, Span> spans = new TreeMap<>();
    private final Map<ByteBuffer, Taken> taken = new HashMap<>();

    /// Over the span that is due, or at first over what an earlier leader had looked at.
    private @Nullable Stretch visit;

    private boolean hasRecalled;
    private long takenTo;
    private long nextMs;
    private long lookedAt;

    /// @param takenTo see [TableProgress.Place#aheadTo]
    Overtakers(DeclaredTable<?, ?> table, PartitionFeed partition, long takenTo) {
        this.table = table;
        this.partition = partition;
        this.survey = new Stretch(partition, 0);
        this.takenTo = takenTo;
    }

    /// Finds the changes that had overtaken others before this time. No record may be taken until it returns true.
    boolean recall(long dueMs) {
        hasRecalled = hasRecalled
                || visit(new Span(0, takenTo), record -> {
                    if (record.key().length() > 0 && table.effectiveMs(record.timestampMs()) < dueMs) {
                        taken.put(keyOf(record), new Taken(record.offset(), false));
                    }
                });
        return hasRecalled;
    }

    /// Hands on some of the changes whose time is just this one. One that is late already waits for its turn.
    void take(long dueMs, Consumer<LogRecord> receiver) {
        spans.headMap(dueMs).clear();
        if (partition.peek() == null) {
            nextMs = Long.MAX_VALUE;
            return;
        }

        nextMs = dueMs;
        PartitionFeed.Horizon horizon = partition.horizon(stampMs -> table.effectiveMs(stampMs) > dueMs);
        if (horizon == null || !survey.advanceTo(horizon.end(), record -> note(record, dueMs))) {
            return;
        }
        Span due = spans.get(dueMs);
        if (due == null || visit(due, record -> overtake(record, dueMs, receiver))) {
            spans.remove(dueMs);
            nextMs =
                    Math.min(table.effectiveMs(horizon.stampMs()), spans.isEmpty() ? Long.MAX_VALUE : spans.firstKey());
        }
    }

    private void note(LogRecord record, long dueMs) {
        lookedAt++;
        long effectiveMs = table.effectiveMs(record.timestampMs());
        if (effectiveMs >= dueMs && !partition.isFromFuture(record)) {
            spans.merge(
                    effectiveMs,
                    new Span(record.offset(), record.offset() + 1),
                    (old, next) -> new Span(old.from, next.to));
        }
    }

    private boolean visit(Span span, Consumer<LogRecord> visitor) {
        Stretch running = visit != null ? visit : new Stretch(partition, span.from);
        long before = running.position();
        visit = running.advanceTo(span.to, visitor) ? null : running;
        lookedAt += running.position() - before;
        return visit == null;
    }

    private void overtake(LogRecord record, long dueMs, Consumer<LogRecord> receiver) {
        if (table.effectiveMs(record.timestampMs()) == dueMs && record.key().length() > 0) {
            ByteBuffer key = keyOf(record);
            Taken later = taken.get(key);
            if (later == null || later.offset < record.offset()) {
                taken.put(key, new Taken(record.offset(), true));
                takenTo = Math.max(takenTo, record.offset() + 1);
                receiver.accept(record);
            }
        }
    }

    /// For the record whose turn has come. Returns whether it has been taken already, or replaced.
    boolean havePassed(LogRecord record) {
        if (taken.isEmpty() || record.key().length() <= 0) {
            return false;
        }
        ByteBuffer key = keyOf(record);
        Taken last = taken.get(key);
        if (last == null || last.offset > record.offset()) {
            return last != null;
        }
        taken.remove(key);
        return last.offset == record.offset() && last.isCertain;
    }

    /// No change that [#take] has yet to hand on is due before this time.
    long nextMs() {
        return nextMs;
    }

    /// It grows whenever this gets anywhere.
    long lookedAt() {
        return lookedAt;
    }

    TableProgress.Place place() {
        TableProgress.Place inTurn = partition.place();
        return new TableProgress.Place(inTurn.offset(), inTurn.landmark(), takenTo > inTurn.offset() ? takenTo : 0);
    }

    private ByteBuffer keyOf(LogRecord record) {
        return ByteBuffer.wrap(table.plainKey(record.key().toArray()));
    }

    @Override
    public void close() {
        survey.close();
        if (visit != null) {
            visit.close();
        }
    }
}
