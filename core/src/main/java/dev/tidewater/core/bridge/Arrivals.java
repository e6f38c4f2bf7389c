package dev.tidewater.core.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import java.util.Map;
import java.util.TreeMap;

/// An entry of an [ArrivalLog]. The records before these offsets that no earlier entry covers have arrived at its time.
///
/// @param ends by partition. With none, it only moves time on.
record Arrivals(long timeMs, Map<Integer, Long> ends) {
    private static final String HEADER = "tidewater.arrivals";
    private static final byte[] HEADER_BYTES = HEADER.getBytes(UTF_8);

    /// Varints: the time, and then each partition with its offset.
    Header toHeader() {
        ByteWriter out = new ByteWriter();
        out.putVarint(timeMs);
        ends.forEach((partition, end) -> {
            out.putVarint(partition);
            out.putVarint(end);
        });
        return new Header(HEADER, Slice.of(out.toArray()));
    }

    static boolean areIn(LogRecord record) {
        return record.key().isNull() && record.header(HEADER_BYTES) != null;
    }

    static Arrivals of(LogRecord record) {
        ByteReader in = new ByteReader().reset(requireNonNull(record.header(HEADER_BYTES)));
        long timeMs = in.getVarint();
        Map<Integer, Long> ends = new TreeMap<>();
        while (in.remaining() > 0) {
            ends.put((int) in.getVarint(), in.getVarint());
        }
        return new Arrivals(timeMs, ends);
    }
}
