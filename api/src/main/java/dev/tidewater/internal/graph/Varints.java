package dev.tidewater.internal.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/// Reads and writes varints straight in an array, so that one check for room serves a whole record.
public final class Varints {
    /// What [#put] may overwrite, although a number below 16,384 touches only its own bytes.
    public static final int ROOM = 10;

    /// The length of the longest that [#put] writes.
    public static final int MAX_LENGTH = 10;

    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
    private static final VarHandle LOW_FIRST =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Varints() {}

    /// The length of the varint at a place, or 0 if it does not end before `limit`.
    public static int length(byte[] in, int at, int limit) {
        if (at <= limit - Long.BYTES) {
            long lastBits = ~(long) LOW_FIRST.get(in, at) & HIGH_BITS;
            if (lastBits != 0) {
                return (Long.numberOfTrailingZeros(lastBits) + 1) >>> 3;
            }
        }
        for (int next = at; next < limit; ) {
            if (in[next++] >= 0) {
                return next - at;
            }
        }
        return 0;
    }

    /// Whether a varint of this [#length] is whole, and has no more than 64 bits.
    public static boolean fits(byte[] in, int at, int length) {
        return length > 0 && (length < MAX_LENGTH || (length == MAX_LENGTH && in[at + length - 1] <= 1));
    }

    /// The unsigned number in a varint of this [#length].
    public static long get(byte[] in, int at, int length) {
        if (length <= Long.BYTES && at <= in.length - Long.BYTES) {
            return gather((long) LOW_FIRST.get(in, at) & (-1L >>> (Long.SIZE - length * Byte.SIZE)));
        }
        long value = 0;
        for (int i = 0; i < length; i++) {
            value |= (in[at + i] & 0x7fL) << (7 * i);
        }
        return value;
    }

    /// Puts the low seven bits of each byte side by side.
    public static long gather(long groups) {
        long word = (groups & 0x007f_007f_007f_007fL) | (groups & 0x7f00_7f00_7f00_7f00L) >>> 1;
        word = (word & 0x0000_3fff_0000_3fffL) | (word & 0x3fff_0000_3fff_0000L) >>> 2;
        return (word & 0x0fff_ffffL) | (word >>> 32) << 28;
    }

    public static long fromZigzag(long zigzag) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /// Writes an unsigned number in groups of seven bits, lowest first, and returns where it ends.
    public static int put(byte[] out, int at, long value) {
        if (value >>> 7 == 0) {
            out[at] = (byte) value;
            return at + 1;
        }
        if (value >>> 14 == 0) {
            out[at] = (byte) (value | 0x80);
            out[at + 1] = (byte) (value >>> 7);
            return at + 2;
        }
        return putLong(out, at, value);
    }

    /// Spreads the low 56 bits over a word, seven to a byte.
    private static int putLong(byte[] out, int at, long value) {
        long word = (value & 0x0fff_ffffL) | (value & 0x00ff_ffff_f000_0000L) << 4;
        word += 3 * (word & 0x0fff_c000_0fff_c000L);
        word += word & 0x3f80_3f80_3f80_3f80L;
        if (value >>> 56 != 0) {
            LOW_FIRST.set(out, at, word | HIGH_BITS);
            return put(out, at + Long.BYTES, value >>> 56);
        }
        int unusedBits = Long.numberOfLeadingZeros(word);
        LOW_FIRST.set(out, at, word | (HIGH_BITS & (-1L >>> unusedBits)));
        return at + Long.BYTES - (unusedBits >>> 3);
    }
}
