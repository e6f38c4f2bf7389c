package dev.tidewater.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;

/// The header by which a leader names its term, as a varint, in a record that it appends to an exchange for a writer.
///
/// No fence stops a deposed leader, and the writer may have been fenced since. So the record counts only for as long as
/// that leader's frontiers do. See [ExchangeTime].
public final class RelayHeader {
    public static final String NAME = "tidewater.term";

    private static final byte[] NAME_BYTES = NAME.getBytes(UTF_8);

    private RelayHeader() {}

    public static Header of(long term) {
        ByteWriter number = new ByteWriter();
        number.putVarint(term);
        return new Header(NAME, Slice.of(number.toArray()));
    }

    public static boolean isIn(LogRecord record) {
        return record.header(NAME_BYTES) != null;
    }

    /// Whether the leader of an earlier term has relayed a record.
    public static boolean isBefore(LogRecord record, long term) {
        Slice header = record.header(NAME_BYTES);
        try {
            return header != null && new ByteReader().reset(header).getVarint() < term;
        } catch (IndexOutOfBoundsException _) {
            return false; // Tidewater did not write it.
        }
    }
}
