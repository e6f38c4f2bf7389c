package dev.tidewater.core.log;

import dev.tidewater.api.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// A reusable view of some bytes, or of Kafka's null. It is valid only until its source moves on.
public final class Slice {
    private static final byte[] NONE = {};
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private byte[] array = NONE;
    private int offset;
    private int length = -1;

    public static Slice of(byte @Nullable [] bytes) {
        return bytes == null ? new Slice() : new Slice().set(bytes, 0, bytes.length);
    }

    /// A length of -1 stands for null.
    @SuppressWarnings("ReferenceEquality")
    public Slice set(byte[] newArray, int newOffset, int newLength) {
        if (array != newArray) { // Storing a reference costs far more than loading one.
            array = newArray;
        }
        offset = newOffset;
        length = newLength;
        return this;
    }

    /// Views all that has been written to `bytes`.
    public Slice set(ByteWriter bytes) {
        return set(bytes.array(), 0, bytes.length());
    }

    /// Compares so many bytes of two arrays. For a usual key that takes a fraction of the JDK's time.
    public static boolean areEqual(byte[] one, int from, byte[] other, int otherFrom, int length) {
        if (length < Long.BYTES || length > 2 * Long.BYTES) {
            return length == 0 || Arrays.equals(one, from, from + length, other, otherFrom, otherFrom + length);
        }
        int last = length - Long.BYTES;
        return (long) WORD.get(one, from) == (long) WORD.get(other, otherFrom)
                && (long) WORD.get(one, from + last) == (long) WORD.get(other, otherFrom + last);
    }

    public boolean isNull() {
        return length < 0;
    }

    public byte[] array() {
        return array;
    }

    public int offset() {
        return offset;
    }

    /// The number of bytes, or -1 for null.
    public int length() {
        return length;
    }

    /// A copy of the bytes, which is empty for null.
    public byte[] toArray() {
        return isNull() ? NONE : Arrays.copyOfRange(array, offset, offset + length);
    }

    /// Appends the bytes, if any, to `out`.
    public void copyTo(ByteWriter out) {
        if (length > 0) {
            out.putBytes(array, offset, length);
        }
    }
}
