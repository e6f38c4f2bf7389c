package dev.tidewater.tools.verify;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.testkit.LaneStamps;
import dev.tidewater.testkit.Signal;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/// Reads what Tidewater has signed on the records of one lane. For one thread.
record Marks(LaneId lane, Signer signer) {
    Marks(Layout layout, LaneId lane) {
        this(lane, new Signer(layout.spec()));
    }

    @Nullable
    Control control(ConsumerRecord<byte[], byte[]> record) {
        return isControl(record) ? Control.read(Slice.of(record.value()), signer, lane) : null;
    }

    static boolean isControl(ConsumerRecord<byte[], byte[]> record) {
        return record.key() == null && record.headers().lastHeader(Control.HEADER) != null;
    }

    static Signal signalOf(@Nullable Control control, @Nullable Origin origin) {
        return switch (control) {
            case Control.Frontier frontier -> new Signal.Frontier(frontier.timeMs());
            case Control.Await _ -> new Signal.Await();
            case Control.Proceed _ -> new Signal.Proceed();
            case null, default ->
                origin == null || origin.timeMs() == 0 ? Signal.NONE : new Signal.Dated(origin.timeMs());
        };
    }

    @Nullable
    Origin origin(ConsumerRecord<byte[], byte[]> record) {
        Header header = record.headers().lastHeader(Origin.HEADER);
        return header == null
                ? null
                : Origin.read(Slice.of(header.value()), signer, lane, Slice.of(record.key()), Slice.of(record.value()));
    }

    LaneStamps.Entry stampOf(ConsumerRecord<byte[], byte[]> record) {
        LaneStamps.Word word = switch (control(record)) {
            case Control.Confirmation(long timeMs) -> new LaneStamps.Confirmation(timeMs);
            case Control.Ruling(long timeMs, long beforeOffset) -> new LaneStamps.Ruling(timeMs, beforeOffset);
            case Control.Correction(long timeMs, long from, long before, long aheadMs) ->
                new LaneStamps.Correction(timeMs, from, before, aheadMs);
            case null, default -> null;
        };
        return new LaneStamps.Entry(
                record.offset(), record.timestamp(), record.timestampType() == TimestampType.LOG_APPEND_TIME, word);
    }
}
