package dev.tidewater.tools.verify;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/// Reads what Tidewater has signed on the records of one lane. For one thread.
record Marks(LaneId lane, Signer signer) {
    Marks(Layout layout, LaneId lane) {
        this(lane, new Signer(layout.spec()));
    }

    @Nullable
    Control control(ConsumerRecord<byte[], byte[]> record) {
        return record.key() == null && record.headers().lastHeader(Control.HEADER) != null
                ? Control.read(Slice.of(record.value()), signer, lane)
                : null;
    }

    @Nullable
    Origin origin(ConsumerRecord<byte[], byte[]> record) {
        Header header = record.headers().lastHeader(Origin.HEADER);
        return header == null
                ? null
                : Origin.read(Slice.of(header.value()), signer, lane, Slice.of(record.key()), Slice.of(record.value()));
    }
}
