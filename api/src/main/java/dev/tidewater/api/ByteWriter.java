package dev.tidewater.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/// A reusable, growing buffer that codecs append to. Numbers are big-endian.
public final class ByteWriter {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private byte[] array = new byte[64];
    private int length;

    /// Appends `count` bytes for the caller to fill, and returns their offset. Call [#array] only afterwards.
    public int reserve(int count) {
        int at = length;
        if (count > array.length - at) {
            array = Arrays.copyOf(array, Math.max(Math.addExact(at, count), array.length * 2));
        }
        length = at + count;
        return at;
    }

    public void putByte(int value) {
        int at = reserve(1);
        array[at] = (byte) value;
    }

    public void putInt(int value) {
        int at = reserve(Integer.BYTES);
        INT.set(array, at, value);
    }

    public void putLong(long value) {
        int at = reserve(Long.BYTES);
        LONG.set(array, at, value);
    }

    /// Appends an unsigned number in groups of seven bits, lowest first, as Protobuf does.
    public void putVarint(long value) {
        int at = reserve(10);
        byte[] bytes = array;
        long rest = value;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
            bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at] = (byte) rest;
        length = at + 1;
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

    public byte[] toArray() {
        return Arrays.copyOf(array, length);
    }
}
