package dev.tidewater.core.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/// The 32-bit MurmurHash2 with the seed that Kafka's Java client partitions by.
public final class KeyHash {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int SEED = 0x9747b28c;
    private static final int MULTIPLIER = 0x5bd1e995;

    private KeyHash() {}

    public static int of(byte[] bytes, int offset, int length) {
        int hash = SEED ^ length;
        int at = offset;
        int end = offset + length;
        for (; at + Integer.BYTES <= end; at += Integer.BYTES) {
            int word = (int) WORD.get(bytes, at) * MULTIPLIER;
            hash = (hash * MULTIPLIER) ^ ((word ^ (word >>> 24)) * MULTIPLIER);
        }
        if (at < end) {
            for (int shift = 0; at < end; at++, shift += Byte.SIZE) {
                hash ^= (bytes[at] & 0xff) << shift;
            }
            hash *= MULTIPLIER;
        }
        hash = (hash ^ (hash >>> 13)) * MULTIPLIER;
        return hash ^ (hash >>> 15);
    }
}
