package dev.tidewater.testkit;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/// Bytes that compare by content: shorter first, then unsigned.
@SuppressWarnings("ArrayRecordComponent") // Equality is by content.
record Bytes(byte[] array) implements Comparable<Bytes> {
    static final Bytes EMPTY = new Bytes(new byte[0]);

    @Override
    public int compareTo(Bytes other) {
        int byLength = Integer.compare(array.length, other.array.length);
        return byLength != 0 ? byLength : Arrays.compareUnsigned(array, other.array);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Bytes that && Arrays.equals(array, that.array);
    }

    /// `Arrays.hashCode` collides heavily on numbered keys and on pairs of small numbers.
    @Override
    public int hashCode() {
        int hash = 0;
        for (byte b : array) {
            hash = (hash + b) * 0x9e3779b1;
        }
        return hash;
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(array);
    }
}
