package dev.tidewater.core.table;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.progress.Gap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/// Reads all that a table's topic holds, once. It takes each partition in order, and among partitions the least
/// timestamp first.
final class TopicScan implements AutoCloseable {
    static final int SLICE_RECORDS = 1_024;

    private final List<PartitionFeed> partitions = new ArrayList<>();
    private final BitSet begun = new BitSet();
    private boolean isOvertaken;

    /// @param ends for each partition, an offset at which it stops if the partition is longer
    TopicScan(Log log, String topic, List<Long> ends, long presentMs) {
        for (long end : ends) {
            Partition partition = new Partition(topic, partitions.size());
            partitions.add(new PartitionFeed(log, partition, TableProgress.Place.START, this::passes));
            partitions.getLast().endAt(end);
        }
        probe(presentMs);
    }

    /// For a scan to wherever so many partitions end now.
    static List<Long> openEnds(int partitions) {
        return Collections.nCopies(partitions, Long.MAX_VALUE);
    }

    private boolean passes(Gap gap) {
        isOvertaken |= begun.get(gap.partition());
        return !isOvertaken;
    }

    void probe(long presentMs) {
        partitions.forEach(partition -> partition.probe(presentMs));
    }

    /// Shows a slice of records, and returns whether there were any.
    boolean advance(long presentMs, BiConsumer<Partition, LogRecord> visitor) {
        partitions.forEach(partition -> partition.review(presentMs));
        int count = 0;
        for (; count < SLICE_RECORDS; count++) {
            PartitionFeed next = slowest().orElse(null);
            LogRecord record = next == null ? null : next.peek();
            if (next == null || record == null) {
                break;
            }
            begun.set(next.partition.index());
            visitor.accept(next.partition, record);
            next.advance();
        }
        return count > 0;
    }

    private Optional<PartitionFeed> slowest() {
        return partitions.stream()
                .filter(partition -> !partition.hasCaughtUp())
                .min(Comparator.comparingLong(PartitionFeed::nextStampMs));
    }

    boolean isDone() {
        return slowest().isEmpty();
    }

    /// Whether the topic has lost records meanwhile, so that only another scan can tell what it holds.
    boolean isSpoilt() {
        return isOvertaken || partitions.stream().anyMatch(PartitionFeed::isRewound);
    }

    List<TableProgress.Place> places() {
        return partitions.stream().map(PartitionFeed::place).toList();
    }

    String obstacle() {
        return slowest().map(PartitionFeed::obstacle).orElse("its topic is being read");
    }

    @Override
    public void close() {
        partitions.forEach(PartitionFeed::close);
    }
}
