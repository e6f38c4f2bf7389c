package dev.tidewater.tools.verify;

import dev.tidewater.core.bridge.Copies;
import dev.tidewater.core.bridge.FormerRejects;
import dev.tidewater.core.bridge.PartitionKeyed;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.internal.graph.PartitionKeys;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/// The records that a bridge owes a lane from a partition that it merges. They are read from the partition itself.
final class MergedStrays implements Strays {
    private final Scope scope;
    private final Partition partition;
    private final LaneId home;
    private final Logs.Cursor records;
    private final Patience patience;
    private final Queue<Notes.Stray> next = new ArrayDeque<>();
    private long highestMs;

    MergedStrays(Scope scope, Partition partition, LaneId home) {
        this.scope = scope;
        this.partition = partition;
        this.home = home;
        this.records =
                new BridgedCursor(scope.logs(), partition, scope.layout().spec().startOffset(partition));
        this.patience = new Patience(scope.patience());
    }

    @Override
    public Notes.@Nullable Stray peek() {
        while (next.isEmpty() && records.position() < end()) {
            records.poll(Patience.POLL).forEach(this::onRecord);
            scope.verdict().inputs(next.size());
            patience.demand(records.position(), partition);
        }
        return next.peek();
    }

    /// Whether a bridge copies the record to any lane.
    static boolean isCopied(Layout layout, Partition partition, ConsumerRecord<byte[], byte[]> record) {
        return !Marks.isControl(record)
                && !Copies.wasRejected(layout.spec(), partition, new StockRecord(record))
                && !Copies.wasCopied(layout.spec(), partition, keyed(layout, record))
                && (layout.spec().inheritance().formers().isEmpty() || !wasRejectedBefore(layout, record));
    }

    private static boolean wasRejectedBefore(Layout layout, ConsumerRecord<byte[], byte[]> record) {
        return layout.stages().stream()
                .filter(stage -> stage.topic().equals(record.topic()))
                .anyMatch(stage -> new FormerRejects(layout, stage, Reuse.NONE)
                        .contains(record.partition(), new StockRecord(record)));
    }

    /// With the key that the bridge goes by.
    private static LogRecord keyed(Layout layout, ConsumerRecord<byte[], byte[]> record) {
        return PartitionKeys.areGiven(layout.graph(), record.topic())
                ? PartitionKeyed.of(new StockRecord(record), record.partition())
                : new StockRecord(record);
    }

    private void onRecord(ConsumerRecord<byte[], byte[]> record) {
        Slice key = keyed(scope.layout(), record).key();
        Slice value = Slice.of(record.value());
        JobSpec spec = scope.layout().spec();
        highestMs =
                record.timestampType() == TimestampType.LOG_APPEND_TIME ? Math.max(highestMs, record.timestamp()) : 0;
        if (record.offset() < end()
                && record.offset() > scope.lastCopied(home, partition)
                && isCopied(scope.layout(), partition, record)
                && Copies.shape(
                                key,
                                value,
                                scope.layout().stage(home.stage()),
                                Copies.mostBytes(spec, partition, record.offset()))
                        == home.index()) {
            long digest = Unread.is(record) ? ForwardCheck.UNREAD : ForwardCheck.digest(key, value);
            next.add(new Notes.Stray(
                    record.offset(),
                    digest,
                    new StockRecord(record).envelope().hashCode(),
                    record.timestamp(),
                    highestMs));
        }
    }

    @Override
    public void advance() {
        next.remove();
    }

    @Override
    public long end() {
        return scope.end(partition);
    }

    @Override
    public void close() {
        records.close();
    }
}
