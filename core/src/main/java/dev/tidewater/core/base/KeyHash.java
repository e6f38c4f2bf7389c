package dev.tidewater.core.base;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/// The 32-bit MurmurHash2 with the seed that Kafka's Java client partitions by.
public final class KeyHash {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int SEED = 0x9747b28c;
    private static final int MULTIPLIER = 0x5bd1e995;

    private KeyHash() {}

    /// The partition that Kafka's Java client picks for a key with this hash.
    public static int partitionOf(int hash, int partitions) {
        return (hash & Integer.MAX_VALUE) % partitions;
    }

    public static int of(byte[] bytes, int offset, int length) {
        int hash = SEED ^ length;
        int at = offset;
        int end = offset + length;
        for (int wordsEnd = offset + (Math.max(length, 0) & -Integer.BYTES); at != wordsEnd; at += Integer.BYTES) {
            int word = (int) WORD.get(bytes, at) * MULTIPLIER;
            hash = (hash * MULTIPLIER) ^ ((word ^ (word >>> 24)) * MULTIPLIER);
        }
        if (at < end) {
            hash ^= bytes[at] & 0xff;
            hash ^= at + 1 < end ? (bytes[at + 1] & 0xff) << 8 : 0;
            hash ^= at + 2 < end ? (bytes[at + 2] & 0xff) << 16 : 0;
            hash *= MULTIPLIER;
        }
        hash = (hash ^ (hash >>> 13)) * MULTIPLIER;
        return hash ^ (hash >>> 15);
    }
}
