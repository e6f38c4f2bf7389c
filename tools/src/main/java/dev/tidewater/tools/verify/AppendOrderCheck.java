package dev.tidewater.tools.verify;

import dev.tidewater.core.log.Partition;
import dev.tidewater.internal.graph.TableJoin;
import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/// Judges the times of one lane's copies from a partition that brokers stamp, in a table or with no declaration.
/// The rule is that of "Brokers' timestamps" in `docs/bridges.md`.
///
/// No log says when the bridge read a record. So where it may or may not have been in the future then, both outcomes
/// pass, and "the time of the record before" is a set. The partition is read only where a timestamp is out of order.
final class AppendOrderCheck implements AutoCloseable {
    private static final long MOST_AHEAD_MS = 5_000;
    private static final long MOST_BACK_MS = 10_000;

    /// A record's copy.
    ///
    /// @param offset its original's
    /// @param timeMs the time that the bridge gave it
    /// @param passedMs the time that the bridge had announced by then, which its clock had reached too
    /// @param copiedMs its own broker's timestamp
    record Copy(long offset, long timeMs, long passedMs, long copiedMs) {
        private long countsAtMs(long givenMs) {
            return Math.max(givenMs, passedMs);
        }

        /// Of a record that was read with this one, or later. The broker that is ahead may have stamped the copy too.
        private boolean mayFindAhead(long stampMs) {
            return stampMs > passedMs + MOST_AHEAD_MS && stampMs >= copiedMs - MOST_AHEAD_MS;
        }

        /// Whether the bridge's time and the copy's broker bear each other out that its time was in the future.
        private boolean isAhead() {
            return Math.abs(copiedMs - passedMs) <= MOST_AHEAD_MS
                    && timeMs > Math.max(copiedMs, passedMs) + MOST_BACK_MS;
        }
    }

    private final Scope scope;
    private final Partition partition;
    private final Queue<ConsumerRecord<byte[], byte[]>> unseen = new ArrayDeque<>();
    private Logs.@Nullable Cursor originals;
    private Copy last;
    /// A bridge that starts again reads records a second time, and may then judge their timestamps otherwise.
    private long repeatedMs;

    /// Null unless the topic is a keyed table's, whose changes have a delay and never step back.
    private final @Nullable TableJoin table;

    AppendOrderCheck(Scope scope, Partition partition) {
        this.scope = scope;
        this.partition = partition;
        this.table = TableJoin.in(scope.layout().graph()).stream()
                .filter(join -> join.topic().equals(partition.topic()))
                .findAny()
                .orElse(null);
        last = new Copy(scope.layout().spec().startOffset(partition) - 1, 0, 0, 0);
    }

    /// Takes in the timestamp of the lane's first record, which is when the bridge began to read.
    void onStart(long stampMs) {
        last = new Copy(last.offset(), 0, 0, stampMs);
    }

    /// Takes in each copy, after it has been judged.
    void onCopy(Copy copy) {
        if (copy.offset() >= last.offset()) {
            repeatedMs = copy.timeMs();
            last = copy.offset() > last.offset() ? copy : last;
        }
    }

    /// Whether a record's first copy counts when it should.
    boolean allows(Copy copy, Notes.Stray original) {
        long stampMs = original.timeMs();
        if (table == null && copy.timeMs() == stampMs && stampMs >= original.highestMs()) {
            return true;
        }
        if (last.isAhead() && stampMs < last.timeMs() - MOST_BACK_MS) {
            return false; // Only in a backlog do both sides of such a step keep their timestamps.
        }
        NavigableSet<Long> times = timesBefore(copy);
        step(times, stampMs, copy, copy);
        return times.contains(copy.countsAtMs(copy.timeMs()));
    }

    /// The times that the record before a copy's original may have. Those since the last copy went to other lanes.
    private NavigableSet<Long> timesBefore(Copy copy) {
        NavigableSet<Long> times = new TreeSet<>();
        times.add(copy.countsAtMs(last.timeMs()));
        times.add(copy.countsAtMs(repeatedMs));
        for (long offset = last.offset() + 1; offset < copy.offset(); ) {
            ConsumerRecord<byte[], byte[]> next = firstBetween(offset, copy.offset());
            if (next != null && next.offset() == offset) {
                step(times, next.timestamp(), last, copy);
                offset++;
            } else {
                // A record that Kafka has removed may have had any time.
                times.add(copy.passedMs());
                times.add(copy.countsAtMs(copy.timeMs()));
                offset = next == null ? copy.offset() : next.offset();
            }
        }
        return times;
    }

    /// Turns the times that a record may have into those of the next, which was read between two copies.
    private void step(NavigableSet<Long> times, long timestampMs, Copy earlier, Copy later) {
        long stampMs = timestampMs + (table == null ? 0 : table.delayMs());
        boolean mayKeepStamp = times.first() <= later.countsAtMs(stampMs)
                || (table == null && times.last() > stampMs + MOST_BACK_MS && stampMs > earlier.passedMs());
        if (!earlier.mayFindAhead(stampMs)) {
            times.headSet(stampMs, true).clear();
            if (table == null && stampMs > later.passedMs()) {
                times.tailSet(stampMs + MOST_BACK_MS, false).clear();
            }
        }
        if (mayKeepStamp) {
            times.add(later.countsAtMs(stampMs));
        }
    }

    private @Nullable ConsumerRecord<byte[], byte[]> firstBetween(long from, long to) {
        if (originals == null) {
            originals = new BridgedCursor(scope.logs(), partition, from);
        }
        Patience patience = new Patience(scope.patience());
        while (unseen.isEmpty() ? originals.position() < to : unseen.element().offset() < from) {
            if (unseen.poll() == null) {
                originals.poll(Patience.POLL).stream()
                        .filter(record -> MergedStrays.isCopied(scope.layout(), partition, record))
                        .forEach(unseen::add);
                patience.demand(originals.position(), partition);
            }
        }
        return unseen.isEmpty() || unseen.element().offset() >= to ? null : unseen.element();
    }

    @Override
    public void close() {
        if (originals != null) {
            originals.close();
        }
    }
}
