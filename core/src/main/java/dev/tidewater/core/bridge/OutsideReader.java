package dev.tidewater.core.bridge;

import dev.tidewater.core.log.Cleanup;
import dev.tidewater.core.log.ForwardingReader;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.progress.Gap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/// Reads a partition whose retention is not Tidewater's to decide. It stands still at each [Gap] until it may pass.
public final class OutsideReader extends ForwardingReader {
    /// Decides about gaps. It is asked again and again while the reader stands at one.
    public interface Guide {
        boolean passes(Gap gap);

        /// Compaction before this offset does no harm.
        default long mindsTombstonesFrom() {
            return Long.MAX_VALUE;
        }

        /// Whether the records that are still to be read are too young for a tombstone among them to be gone.
        default boolean hasAllTombstones(Cleanup cleanup) {
            return false;
        }

        /// Hears that the reader has passed over values which were replaced and compacted.
        default void onReplacedBefore(Partition partition, long offset) {}
    }

    private final Log log;
    private final Partition partition;
    private final Guide guide;

    /// It has passed all offsets before this one, and no gap among them is open.
    private long position;

    private long harmlessTo;
    private @Nullable Gap open;
    private @Nullable Gap lastDeleted;
    private @Nullable CompletableFuture<Long> end;

    public OutsideReader(Log log, Partition partition, long offset, @Nullable Landmark seen, Guide guide) {
        super(log.read(partition, offset, Log.Isolation.COMMITTED, seen));
        this.log = log;
        this.partition = partition;
        this.guide = guide;
        this.position = offset;
    }

    @Override
    public @Nullable LogRecord peek() {
        if (open != null && !pass(open)) {
            return null;
        }
        LogRecord record;
        try {
            record = records.peek();
        } catch (TrimmedException e) {
            // Retention may move on before the first fetch from the new start, which only makes that gap longer.
            long from = lastDeleted != null && lastDeleted.to() == position && !records.atEnd()
                    ? lastDeleted.from()
                    : position;
            var _ = pass(new Gap(Gap.Kind.DELETED, partition.index(), from, e.start()));
            return null;
        }
        long reached = record == null ? records.position() : record.offset();
        if (reached > position && !passesOffsetsBefore(reached)) {
            return null;
        }
        position = reached;
        return record;
    }

    /// Offsets with no record are those of markers and aborted records, or else compaction has been there.
    private boolean passesOffsetsBefore(long reached) {
        long from = Math.max(position, Math.max(harmlessTo, guide.mindsTombstonesFrom()));
        if (reached <= from || records.compactedTo() <= from) {
            return true;
        }
        Cleanup cleanup = log.cleanup(partition.topic());
        if (cleanup == null) {
            return false;
        }
        if (guide.hasAllTombstones(cleanup)) {
            guide.onReplacedBefore(partition, reached);
            harmlessTo = records.compactedTo();
            return true;
        }
        if (end == null || end.isCompletedExceptionally()) {
            end = log.endOffset(partition);
        }
        return end.state() == Future.State.SUCCESS
                && pass(new Gap(Gap.Kind.COMPACTED, partition.index(), from, Math.max(reached, end.resultNow())));
    }

    private boolean pass(Gap gap) {
        open = guide.passes(gap) ? null : gap;
        if (open != null) {
            return false;
        }
        end = null;
        harmlessTo = Math.max(harmlessTo, gap.to());
        if (gap.kind() == Gap.Kind.DELETED) {
            records.close();
            records = log.read(partition, gap.to(), Log.Isolation.COMMITTED);
            position = gap.to();
            lastDeleted = gap;
        }
        return true;
    }

    /// Retention or compaction may have removed records before this offset, as far as it has read.
    long removedTo() {
        return Math.max(records.compactedTo(), lastDeleted == null ? 0 : lastDeleted.to());
    }

    @Override
    public void advance() {
        records.advance();
        position++;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public boolean atEnd() {
        return open == null && records.atEnd() && position >= records.position();
    }
}
