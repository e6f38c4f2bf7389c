package dev.tidewater.api;

import dev.tidewater.internal.graph.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/// A reusable, growing buffer that codecs append to. Numbers are big-endian.
public final class ByteWriter {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int FIRST_BYTES = 64;

    private byte[] array = new byte[FIRST_BYTES];
    private int length;

    /// Appends `count` bytes for the caller to fill, and returns their offset. Call [#array] only afterwards.
    public int reserve(int count) {
        int at = length;
        if (count > array.length - at) {
            grow(count);
        }
        length = at + count;
        return at;
    }

    private void grow(int count) {
        array = Arrays.copyOf(array, Math.max(Math.addExact(length, count), array.length * 2));
    }

    public void putByte(int value) {
        int at = length;
        if (at == array.length) {
            grow(1);
        }
        array[at] = (byte) value;
        length = at + 1;
    }

    public void putInt(int value) {
        int at = reserve(Integer.BYTES);
        INT.set(array, at, value);
    }

    /// Replaces four bytes that have been written or reserved.
    public void setInt(int offset, int value) {
        INT.set(array, offset, value);
    }

    public void putLong(long value) {
        int at = reserve(Long.BYTES);
        LONG.set(array, at, value);
    }

    /// Appends an unsigned number in groups of seven bits, lowest first, as Protobuf does.
    public void putVarint(long value) {
        int at = reserve(Varints.ROOM);
        length = Varints.put(array, at, value);
    }

    /// How many bytes [#putVarint] appends.
    public static int varintBytes(long value) {
        return (640 - 9 * Long.numberOfLeadingZeros(value)) >>> 6;
    }

    public void putBytes(byte[] bytes) {
        putBytes(bytes, 0, bytes.length);
    }

    public void putBytes(byte[] bytes, int offset, int count) {
        int at = reserve(count);
        System.arraycopy(bytes, offset, array, at, count);
    }

    /// The backing array, valid until the next append.
    public byte[] array() {
        return array;
    }

    public int length() {
        return length;
    }

    /// Keeps only the first `newLength` bytes.
    public void truncate(int newLength) {
        length = Objects.checkIndex(newLength, length + 1);
    }

    /// Empties it, and gives back the memory that it has grown to.
    public void release() {
        array = new byte[FIRST_BYTES];
        length = 0;
    }

    public byte[] toArray() {
        return Arrays.copyOf(array, length);
    }
}
