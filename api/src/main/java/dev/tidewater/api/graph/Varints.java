package dev.tidewater.api.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/// Writes varints straight into an array, so that one check for room serves a whole record.
public final class Varints {
    /// What [#put] may overwrite, although a number below 16,384 touches only its own bytes.
    public static final int ROOM = 10;

    private static final VarHandle LOW_FIRST =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Varints() {}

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
            LOW_FIRST.set(out, at, word | 0x8080_8080_8080_8080L);
            return put(out, at + Long.BYTES, value >>> 56);
        }
        int unusedBits = Long.numberOfLeadingZeros(word);
        LOW_FIRST.set(out, at, word | (0x8080_8080_8080_8080L & (-1L >>> unusedBits)));
        return at + Long.BYTES - (unusedBits >>> 3);
    }
}
