package dev.tidewater.tools.verify;

import dev.tidewater.core.bridge.Copies;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.testkit.Output;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/// Says which rejects a bridge of the first format had to send before its migration. Its partition may have lost
/// records since, so a reject stands if the partition lacks a record for it, and may bear such a record's time.
final class BridgeRejects implements AutoCloseable {
    private static final long UNKNOWN = -1;

    /// @param offset of its original, or [#UNKNOWN] if it was sent by a release that did not say
    private record Sent(ConsumerRecord<byte[], byte[]> record, long timeMs, long offset) {
        boolean isCopyOf(ConsumerRecord<byte[], byte[]> original) {
            byte[] key = Output.cut(original.key(), null);
            return Unread.is(original)
                    || (Arrays.equals(record.key(), key)
                            && Arrays.equals(record.value(), Output.cut(original.value(), key)));
        }
    }

    private final Scope scope;
    private final LaneId lane;
    private final LaneOutputs outputs;
    private final Partition bridged;
    private final Partition sink;
    private final HeldOffsets held;
    private final Logs.Cursor records;
    private final long sinkEnd;
    private final Queue<Sent> sent = new ArrayDeque<>();
    /// The first offset that a reject without an original may stand for.
    private long unclaimed;
    /// The offset that comes next, as long as the partition has had no gap.
    private long unbroken;

    private BridgeRejects(Scope scope, LaneId lane, LaneOutputs outputs) {
        Stage stage = scope.layout().stage(lane.stage());
        bridged = stage.partition(lane.index());
        this.scope = scope;
        this.lane = lane;
        this.outputs = outputs;
        sink = stage.sinks(lane.index()).get(Stage.REJECTS);
        held = new HeldOffsets(scope, bridged);
        records = scope.logs().open(sink, scope.layout().spec().startOffset(sink));
        sinkEnd = endOf(sink);
        unclaimed = scope.layout().spec().startOffset(bridged);
        unbroken = unclaimed;
    }

    static void expectAll(Scope scope, LaneId lane, LaneOutputs outputs) {
        try (BridgeRejects rejects = new BridgeRejects(scope, lane, outputs)) {
            rejects.readOriginals();
        }
    }

    private void readOriginals() {
        Migration migration = scope.layout().spec().migrationOrNone();
        long end = Math.min(migration.end(bridged), endOf(bridged));
        long timeMs = 0;
        Patience patience = new Patience(scope.patience());
        try (Logs.Cursor originals = new BridgedCursor(scope.logs(), bridged, unbroken)) {
            while (originals.position() < end) {
                for (ConsumerRecord<byte[], byte[]> original : originals.poll(Patience.POLL)) {
                    unbroken += original.offset() == unbroken ? 1 : 0;
                    timeMs = Math.max(timeMs, original.timestamp());
                    // After `--repeat-rejects`, the old bridge may have got further than the cutover says.
                    boolean wasReached =
                            original.offset() < migration.cutover(bridged).rejectFrom()
                                    || (original.offset() < end && peek() != null);
                    if (wasReached && isUnfit(original)) {
                        expect(original, timeMs);
                    }
                }
                patience.demand(originals.position(), bridged);
            }
        }
        finish(end);
    }

    private static boolean isUnfit(ConsumerRecord<byte[], byte[]> original) {
        return !Marks.isControl(original) && Copies.isUnfit(new StockRecord(original), Topic.MAX_FORWARD_BYTES);
    }

    private long endOf(Partition partition) {
        return new Ends(scope.logs().ends(List.of(partition))).of(partition);
    }

    /// The record that it has just read has to be rejected.
    ///
    /// @param timeMs the latest timestamp that is left up to there
    private void expect(ConsumerRecord<byte[], byte[]> original, long timeMs) {
        Sent next = peek();
        while (next != null && !isOf(next, original, timeMs) && excuse(next, original.offset())) {
            next = peek();
        }
        long dueMs = timeMs;
        ConsumerRecord<byte[], byte[]> due = original;
        if (next != null && isOf(next, original, timeMs)) {
            sent.remove();
            unclaimed = Math.max(unclaimed, next.offset() + 1);
            dueMs = unbroken > original.offset() ? timeMs : Math.max(timeMs, next.timeMs());
            due = Unread.is(original) ? next.record() : original;
        }
        byte[] key = Output.cut(due.key(), null);
        outputs.expect(sink.topic(), dueMs, key, Output.cut(due.value(), key));
    }

    /// The partition has been read up to this offset.
    private void finish(long end) {
        Sent next = peek();
        while (next != null && excuse(next, end)) {
            next = peek();
        }
    }

    private static boolean isOf(Sent reject, ConsumerRecord<byte[], byte[]> original, long timeMs) {
        return reject.offset() == UNKNOWN
                ? reject.isCopyOf(original) && reject.timeMs() >= timeMs
                : reject.offset() == original.offset();
    }

    /// Lets the next reject stand for a record before `end` that is gone, and returns whether there was one.
    private boolean excuse(Sent reject, long end) {
        long limit = reject.offset() == UNKNOWN ? end : Math.min(end, reject.offset() + 1);
        for (unclaimed = Math.max(unclaimed, reject.offset()); unclaimed < limit; ) {
            if (!held.contains(unclaimed++)) {
                sent.remove();
                outputs.expect(
                        sink.topic(),
                        reject.timeMs(),
                        reject.record().key(),
                        reject.record().value());
                return true;
            }
        }
        return false;
    }

    private @Nullable Sent peek() {
        Patience patience = new Patience(scope.patience());
        while (sent.isEmpty() && records.position() < sinkEnd) {
            records.poll(Patience.POLL).forEach(this::onSent);
            patience.demand(records.position(), sink);
        }
        return sent.peek();
    }

    private void onSent(ConsumerRecord<byte[], byte[]> record) {
        OutputPosition position = SinkCheck.positionOf(record);
        if (position != null
                && position.stage() == lane.stage()
                && !scope.undone().contains(position.incarnation())) {
            Header origin = record.headers().lastHeader(OutputPosition.OFFSET_HEADER);
            long offset = origin == null
                    ? UNKNOWN
                    : new ByteReader().reset(Slice.of(origin.value())).getVarint();
            sent.add(new Sent(record, position.timeMs(), offset));
        }
    }

    @Override
    public void close() {
        held.close();
        records.close();
    }
}
