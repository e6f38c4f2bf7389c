package dev.tidewater.core.wire;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.internal.graph.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/// Reads what a [ByteWriter] wrote. Reading past the end throws [IndexOutOfBoundsException].
public final class ByteReader {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private byte[] array = {};
    private int at;
    private int end;

    public ByteReader reset(byte[] bytes, int offset, int length) {
        array = bytes;
        at = offset;
        end = offset + Math.max(length, 0);
        return this;
    }

    public ByteReader reset(Slice bytes) {
        return reset(bytes.array(), bytes.offset(), bytes.length());
    }

    /// Appends bytes, or null, in the form that [#getSized] reads.
    public static void putSized(ByteWriter out, Slice bytes) {
        out.putVarint(bytes.length() + 1L);
        bytes.copyTo(out);
    }

    public int getByte() {
        return array[take(1)] & 0xff;
    }

    public int getInt() {
        return (int) INT.get(array, take(Integer.BYTES));
    }

    public long getLong() {
        return (long) LONG.get(array, take(Long.BYTES));
    }

    public long getVarint() {
        if (at < end && array[at] >= 0) {
            return array[at++];
        }
        int length = Varints.length(array, at, end);
        return Varints.get(array, take(length == 0 ? remaining() + 1 : length), length);
    }

    /// Points `into` at the next `length` bytes.
    public Slice getBytes(int length, Slice into) {
        return into.set(array, take(length), length);
    }

    /// Points `into` at what [#putSized] wrote.
    public Slice getSized(Slice into) {
        int length = (int) getVarint() - 1;
        return length == -1 ? into.set(array, at, -1) : getBytes(length, into);
    }

    public int remaining() {
        return end - at;
    }

    private int take(int count) {
        int start = Objects.checkFromIndexSize(at, count, end);
        at = start + count;
        return start;
    }
}
