package dev.tidewater.core.adoption;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/// The header by which a copy names its staged record, and so is told from other writers' records. It has a checksum of
/// the staged topic's id, the partition and the offset, in four, four and eight bytes.
public final class CopyHeader {
    public static final String NAME = "tidewater.staged";

    /// The offset of a record that is no copy from this partition.
    public static final long FOREIGN = -1;

    private static final byte[] NAME_BYTES = NAME.getBytes(UTF_8);

    private final long source;
    private final ByteWriter bytes = new ByteWriter();
    private final Header header = new Header(NAME, new Slice());

    /// That of the copies from one staged partition.
    public CopyHeader(String stagedTopicId, int index) {
        CRC32C checksum = new CRC32C();
        checksum.update(stagedTopicId.getBytes(UTF_8));
        this.source = checksum.getValue() << Integer.SIZE | index;
    }

    /// It is valid until the next call.
    Header naming(long offset) {
        bytes.truncate(0);
        bytes.putLong(source);
        bytes.putLong(offset);
        header.value().set(bytes);
        return header;
    }

    /// The staged offset that a record names, or [#FOREIGN].
    public long offsetIn(LogRecord record) {
        Slice value = record.header(NAME_BYTES);
        if (value == null || value.length() != 2 * Long.BYTES) {
            return FOREIGN;
        }
        ByteBuffer in = ByteBuffer.wrap(value.array(), value.offset(), value.length());
        return in.getLong() == source ? in.getLong() : FOREIGN;
    }
}
