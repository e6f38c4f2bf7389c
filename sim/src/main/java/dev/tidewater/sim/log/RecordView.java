package dev.tidewater.sim.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Headers;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Shows a record from the middle of a buffer that is overwritten afterwards, so that code which keeps a slice for
/// too long, or ignores its offset, gets wrong bytes.
public final class RecordView implements LogRecord {
    private static final byte JUNK = 0x5a;

    private final ByteWriter buffer = new ByteWriter();
    private final Slice key = new Slice();
    private final Slice value = new Slice();
    private final Slice header = new Slice();
    private @Nullable Stored shown;

    public RecordView show(Stored record) {
        if (shown == null || shown.offset() != record.offset()) {
            shown = record;
            buffer.truncate(0);
            buffer.putByte(JUNK);
            place(record.payload().key(), key);
            place(record.payload().value(), value);
        }
        return this;
    }

    void spoil() {
        shown = null;
        Arrays.fill(buffer.array(), 0, buffer.length(), JUNK);
    }

    private Slice place(byte @Nullable [] bytes, Slice into) {
        int at = buffer.length();
        if (bytes != null) {
            buffer.putBytes(bytes);
        }
        return into.set(buffer.array(), at, bytes == null ? -1 : bytes.length);
    }

    private Stored shown() {
        return requireNonNull(shown, "a record was used after its reader advanced");
    }

    @Override
    public long offset() {
        return shown().offset();
    }

    @Override
    public long timestampMs() {
        return shown().timestampMs();
    }

    @Override
    public boolean isStampedByBroker() {
        return shown().isStampedByBroker();
    }

    @Override
    public Slice key() {
        return key;
    }

    @Override
    public Slice value() {
        return value;
    }

    @Override
    public @Nullable Slice header(byte[] name) {
        Map<String, byte @Nullable []> headers = shown().payload().headers();
        String text = headers.isEmpty() ? "" : new String(name, UTF_8);
        return headers.containsKey(text) ? place(headers.get(text), header) : null;
    }

    @Override
    public Headers headers() {
        return shown().payload().allHeaders();
    }
}
