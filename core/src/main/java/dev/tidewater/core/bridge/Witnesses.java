package dev.tidewater.core.bridge;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Reads ahead in a partition for the stamps that follow a record. It has a reader of its own and keeps only stamps, so
/// neither its answer nor its memory depends on how large records are, or on how many come in one fetch.
final class Witnesses implements AutoCloseable {
    private static final int COUNT = 500;
    private static final int FEWEST = 8;

    private record Stamp(long offset, long timeMs) {}

    private final Log log;
    private final Partition partition;
    private final Deque<Stamp> ahead = new ArrayDeque<>();
    private @Nullable LogReader scout;
    /// It reads on once it has fewer than this. Near the partition's end that is half of what it found last.
    private int wanted = COUNT;

    Witnesses(Log log, Partition partition) {
        this.log = log;
        this.partition = partition;
    }

    /// The next [#COUNT] stamps, or all up to a recent end of the partition, or null until those have been fetched.
    ///
    /// @param offset no less than at the last call
    @Nullable
    List<Long> after(long offset) {
        forgetThrough(offset);
        if ((scout != null || ahead.size() < wanted) && !readOn(offset)) {
            return null;
        }
        close();
        return ahead.stream().limit(COUNT).map(Stamp::timeMs).toList();
    }

    private void forgetThrough(long offset) {
        while (!ahead.isEmpty() && ahead.getFirst().offset() <= offset) {
            ahead.removeFirst();
        }
    }

    /// Takes more than it needs if they are at hand, since in sparse history every record asks.
    private boolean readOn(long offset) {
        if (scout == null) {
            long from = ahead.isEmpty() ? offset + 1 : ahead.getLast().offset() + 1;
            scout = new SkippingReader(log, partition, from, null, _ -> {});
        }
        try {
            for (LogRecord record; ahead.size() < 2 * COUNT && (record = scout.peek()) != null; scout.advance()) {
                ahead.add(new Stamp(record.offset(), record.timestampMs()));
            }
        } catch (LogGapException _) {
            return true; // The partition's own reader reports it when it gets there.
        }
        wanted = ahead.size() >= COUNT ? COUNT : Math.max(FEWEST, ahead.size() / 2);
        return ahead.size() >= COUNT || scout.atEnd();
    }

    @Override
    public void close() {
        if (scout != null) {
            scout.close();
            scout = null;
        }
    }
}
