package dev.tidewater.testkit;

import dev.tidewater.api.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/// A value on its way to a later stage. `cause` sets its place among that stage's records of the same time.
@SuppressWarnings("ArrayRecordComponent") // Compared only through ORDER.
public record ExchangeRecord(int stage, long timeMs, byte[] cause, byte[] key, byte[] value) {
    /// By time and cause. A stage applies them so, except that those from deeper stages' timers lead their time.
    public static final Comparator<ExchangeRecord> ORDER = Comparator.comparingLong(ExchangeRecord::timeMs)
            .thenComparing(ExchangeRecord::cause, Arrays::compareUnsigned);

    private static final byte VERSION = 1;

    /// The whole record, for sending to the machine that runs its stage.
    public byte[] toBytes() {
        ByteWriter out = new ByteWriter();
        out.putByte(VERSION);
        out.putInt(stage);
        out.putLong(timeMs);
        for (byte[] part : List.of(cause, key, value)) {
            out.putInt(part.length);
            out.putBytes(part);
        }
        return out.toArray();
    }

    public static ExchangeRecord fromBytes(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (in.get() != VERSION) {
            throw new IllegalArgumentException("an exchange record has unknown version " + bytes[0]);
        }
        return new ExchangeRecord(in.getInt(), in.getLong(), part(in), part(in), part(in));
    }

    private static byte[] part(ByteBuffer in) {
        byte[] part = new byte[in.getInt()];
        in.get(part);
        return part;
    }
}
