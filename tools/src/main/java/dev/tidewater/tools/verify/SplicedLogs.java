package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.FerryFence;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.SourceTime;
import dev.tidewater.core.worker.cursor.Cursor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/// The logs of a resized job, in which each source's lane shows only the records that are its own to deal with.
/// An added lane begins in a former partition; see [Splice]. Any other record only moves the lane's time.
final class SplicedLogs implements Logs {
    private final Logs logs;
    private final Layout layout;
    private final Takeover takeover;
    private final int formerLanes;
    private final SavedStart start;

    /// @param start the savepoint of the resize
    SplicedLogs(Logs logs, Layout layout, Resizing resizing, SavedStart start) {
        this.logs = logs;
        this.layout = layout;
        this.takeover = requireNonNull(resizing.takeover());
        this.formerLanes = resizing.formerLanes();
        this.start = start;
    }

    @Override
    public Map<Partition, Long> ends(List<Partition> partitions) {
        return logs.ends(partitions);
    }

    @Override
    public int partitions(String topic, int atFirst) {
        return logs.partitions(topic, atFirst);
    }

    @Override
    public String topicId(String topic) {
        return logs.topicId(topic);
    }

    @Override
    public boolean isCompacted(String topic) {
        return logs.isCompacted(topic);
    }

    @Override
    public Cursor openWithAborted(Partition partition, long offset) {
        return logs.openWithAborted(partition, offset);
    }

    @Override
    public Cursor open(Partition partition, long offset) {
        return layout.stages().stream()
                .filter(stage -> stage.kind() == Stage.Kind.SOURCE && !stage.isAdded() && stage.reads(partition))
                .findAny()
                .<Cursor>map(stage -> new Spliced(stage, partition.index(), offset))
                .orElseGet(() -> logs.open(partition, offset));
    }

    /// The offset of the last record of a partition whose copy a lane's first state has.
    long lastCopied(LaneId lane, int partition) {
        return start.copiedTo(lane).getOrDefault(partition, -1L);
    }

    private final class Spliced implements Cursor {
        private final Stage stage;
        private final LaneId lane;
        private final Marks marks;
        private final long end;
        private Cursor records;
        private long shift;

        Spliced(Stage stage, int index, long offset) {
            this.stage = stage;
            lane = new LaneId(stage.index(), index);
            marks = new Marks(layout, lane);
            end = takeover.endFor(lane);
            shift = offset < 0 ? Splice.SHIFT : 0;
            records = logs.open(stage.partition(offset < 0 ? index % formerLanes : index), offset - shift);
        }

        @Override
        public List<ConsumerRecord<byte[], byte[]>> poll(Duration timeout) {
            if (shift != 0 && records.position() >= end) {
                records.close();
                records = logs.open(stage.partition(lane.index()), 0);
                shift = 0;
            }
            return records.poll(timeout).stream()
                    .filter(record -> shift == 0 || record.offset() < end)
                    .map(this::shown)
                    .toList();
        }

        private ConsumerRecord<byte[], byte[]> shown(ConsumerRecord<byte[], byte[]> record) {
            boolean isFormers = shift != 0 || (lane.index() < formerLanes && record.offset() < end);
            Control control = marks.control(record);
            Origin origin = marks.origin(record);
            if (control instanceof Control.Ruling(long timeMs, long beforeOffset)) {
                return standIn(record, new Control.Ruling(timeMs, beforeOffset + shift));
            }
            if (control instanceof Control.Correction correction) {
                return standIn(record, correction.shifted(shift));
            }
            if (control == null
                    ? isOwn(record.key(), origin, isFormers)
                    : !(isFormers && control instanceof Control.Handoff)) {
                return with(record, record.key(), record.value(), record.headers());
            }
            return standIn(
                    record,
                    layout.hasSourceTime(stage) ? frontier(SourceTime.signedMs(null, origin)) : new Control.Tick());
        }

        private Control frontier(long timeMs) {
            return FerryFence.isDue(layout.spec(), Formats.FIFTH)
                    ? new Control.FencingFrontier(timeMs)
                    : new Control.Frontier(timeMs);
        }

        private boolean isOwn(byte @Nullable [] key, @Nullable Origin origin, boolean isFormers) {
            if (origin != null
                    && origin.offset() <= lastCopied(lane, origin.lane().index())) {
                return false;
            }
            if (key == null || key.length == 0) {
                return shift == 0;
            }
            boolean wasMisplaced = shift == 0 && Homes.lane(key, formerLanes) != lane.index();
            return Homes.lane(key, stage.lanes()) == lane.index() || (origin == null && (!isFormers || wasMisplaced));
        }

        private ConsumerRecord<byte[], byte[]> standIn(ConsumerRecord<byte[], byte[]> record, Control control) {
            Slice value = control.signedFor(marks.signer(), lane);
            return with(
                    record,
                    null,
                    value.isNull() ? null : value.toArray(),
                    new RecordHeaders().add(Control.HEADER, new byte[0]));
        }

        private ConsumerRecord<byte[], byte[]> with(
                ConsumerRecord<byte[], byte[]> record,
                byte @Nullable [] key,
                byte @Nullable [] value,
                Headers headers) {
            return new ConsumerRecord<>(
                    record.topic(),
                    record.partition(),
                    record.offset() + shift,
                    record.timestamp(),
                    record.timestampType(),
                    record.serializedKeySize(),
                    record.serializedValueSize(),
                    key,
                    value,
                    headers,
                    record.leaderEpoch());
        }

        @Override
        public long position() {
            return records.position() + shift;
        }

        @Override
        public void close() {
            records.close();
        }
    }
}
