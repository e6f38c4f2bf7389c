package dev.tidewater.core.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.log.ForwardingReader;
import dev.tidewater.core.log.ForwardingRecord;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.core.wire.SourceTime;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Shows a lane's records with their [SourceTime] in place of the broker's stamp.
final class SourceTimeReader extends ForwardingReader {
    private static final byte[] CONTROL_HEADER = Control.HEADER.getBytes(UTF_8);
    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);

    private record Stamped(LogRecord record, Signer signer, LaneId lane) implements ForwardingRecord {
        @Override
        public long timestampMs() {
            if (key().isNull() && header(CONTROL_HEADER) != null) {
                return SourceTime.of(Control.read(value(), signer, lane), null, record.timestampMs());
            }
            Slice origin = header(ORIGIN_HEADER);
            return SourceTime.of(
                    null,
                    origin == null ? null : Origin.read(origin, signer, lane, key(), value()),
                    record.timestampMs());
        }
    }

    private final Signer signer;
    private final LaneId lane;
    private final long fromOffset;

    SourceTimeReader(LogReader records, Signer signer, LaneId lane, long fromOffset) {
        super(records);
        this.fromOffset = fromOffset;
        this.signer = signer;
        this.lane = lane;
    }

    @Override
    public @Nullable LogRecord peek() {
        LogRecord record = records.peek();
        return record == null ? null : stamped(record);
    }

    private LogRecord stamped(LogRecord record) {
        return record.offset() < fromOffset ? record : new Stamped(record, signer, lane);
    }

    @Override
    public void preview(int limit, Consumer<LogRecord> visitor) {
        records.preview(limit, record -> visitor.accept(stamped(record)));
    }
}
