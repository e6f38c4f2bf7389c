package dev.tidewater.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/// Reads varints a word at a time. It does not stop at any end: a caller checks the position afterwards.
final class VarintReader {
    /// The position after a varint that is too long, or cut short by the end of the array.
    private static final int LOST = Integer.MAX_VALUE;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] bytes;
    int at;

    VarintReader(byte[] bytes, int at) {
        this.bytes = bytes;
        this.at = at;
    }

    long next() {
        if (at <= bytes.length - Long.BYTES) {
            long word = (long) WORD.get(bytes, at);
            long ends = ~word & 0x8080_8080_8080_8080L;
            if (ends != 0) {
                at += (Long.numberOfTrailingZeros(ends) + 1) >>> 3;
                word &= ends ^ (ends - 1);
                word = (word & 0x007f_007f_007f_007fL) | (word & 0x7f00_7f00_7f00_7f00L) >>> 1;
                word = (word & 0x0000_3fff_0000_3fffL) | (word & 0x3fff_0000_3fff_0000L) >>> 2;
                return (word & 0x0fff_ffffL) | (word >>> 32) << 28;
            }
        }
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && at < bytes.length; shift += 7) {
            byte group = bytes[at++];
            value |= (group & 0x7fL) << shift;
            if (group >= 0 && (shift < 63 || group <= 1)) {
                return value;
            }
        }
        at = LOST;
        return 0;
    }

    /// How many varints end before `end`.
    int countBefore(int end) {
        int count = 0;
        int from = at;
        for (; from <= end - Long.BYTES; from += Long.BYTES) {
            count += Long.bitCount(~(long) WORD.get(bytes, from) & 0x8080_8080_8080_8080L);
        }
        for (; from < end; from++) {
            count += ~bytes[from] >>> 31;
        }
        return count;
    }
}
