package dev.tidewater.core.message;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.OutputPosition;
import java.nio.ByteBuffer;
import java.util.List;

/// Records for the exchanges that ride with a frontier report. A writer numbers them from 0.
///
/// The report's frontiers hold only for a leader that has appended all those from `acknowledged` on.
///
/// @param first the number of the first of `records`
/// @param acknowledged how many the writer has also appended itself, and the log has acknowledged
public record Relayed(long first, long acknowledged, List<Copy> records) {
    /// One record.
    ///
    /// @param rollback the number of the sending lane's last one
    /// @param position the value of its [OutputPosition#HEADER]
    public record Copy(LaneId from, LaneId to, int rollback, ByteBuffer key, ByteBuffer value, ByteBuffer position) {
        public Copy(LaneId from, LaneId to, int rollback, Slice key, Slice value, Slice position) {
            this(from, to, rollback, copyOf(key), copyOf(value), copyOf(position));
        }

        private static ByteBuffer copyOf(Slice bytes) {
            return ByteBuffer.wrap(bytes.toArray());
        }

        public static Slice view(ByteBuffer part) {
            return new Slice().set(part.array(), part.arrayOffset(), part.limit());
        }

        public void appendTo(Appender appender, Header... more) {
            Header[] headers = new Header[more.length + 1];
            headers[0] = new Header(OutputPosition.HEADER, view(position));
            System.arraycopy(more, 0, headers, 1, more.length);
            appender.append(view(key), view(value), headers);
        }
    }
}
