package dev.tidewater.api.fields;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import dev.tidewater.api.Nesting;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Array;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Set;
import java.util.function.IntToLongFunction;

/// Stores an array of primitives in the bytes that [ArrayStorer] gives their wrappers, but boxes nothing. Models are
/// mostly such arrays.
record PrimitiveArrayStorer(Class<?> elementType) implements Storer {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int FLOAT_BYTES = 1 + Float.BYTES;
    private static final int DOUBLE_BYTES = 1 + Double.BYTES;

    @Override
    public void write(Object array, ByteWriter out, int depth) {
        Nesting.inside(depth);
        int length = Array.getLength(array);
        out.putVarint(length);
        switch (array) {
            case float[] floats -> putFloats(floats, out);
            case double[] doubles -> putDoubles(doubles, out);
            case long[] longs -> putWhole(length, i -> longs[i], out);
            case int[] ints -> putWhole(length, i -> ints[i], out);
            case short[] shorts -> putWhole(length, i -> shorts[i], out);
            case char[] chars -> putWhole(length, i -> chars[i], out);
            case boolean[] flags -> putWhole(length, i -> flags[i] ? 1 : 0, out);
            default -> throw Storers.notDeclared(array, elementType.arrayType());
        }
    }

    private static void putFloats(float[] floats, ByteWriter out) {
        int at = out.reserve(Math.multiplyExact(floats.length, FLOAT_BYTES));
        byte[] bytes = out.array();
        for (int i = 0; i < floats.length; i++, at += FLOAT_BYTES) {
            bytes[at] = Slot.FILLED;
            INT.set(bytes, at + 1, Float.floatToIntBits(floats[i]));
        }
    }

    private static void putDoubles(double[] doubles, ByteWriter out) {
        int at = out.reserve(Math.multiplyExact(doubles.length, DOUBLE_BYTES));
        byte[] bytes = out.array();
        for (int i = 0; i < doubles.length; i++, at += DOUBLE_BYTES) {
            bytes[at] = Slot.FILLED;
            LONG.set(bytes, at + 1, Double.doubleToLongBits(doubles[i]));
        }
    }

    private static void putWhole(int length, IntToLongFunction elements, ByteWriter out) {
        for (int i = 0; i < length; i++) {
            out.putByte(Slot.FILLED);
            Wire.putSigned(elements.applyAsLong(i), out);
        }
    }

    @Override
    public Object read(ByteBuffer in, int depth) {
        Nesting.inside(depth);
        int length = Wire.count(in);
        Object array = Array.newInstance(elementType, length);
        switch (array) {
            case float[] floats -> getFloats(in, floats);
            case double[] doubles -> getDoubles(in, doubles);
            case long[] longs -> getWhole(length, in, (i, bits) -> longs[i] = bits);
            case int[] ints -> getWhole(length, in, (i, bits) -> ints[i] = (int) bits);
            case short[] shorts -> getWhole(length, in, (i, bits) -> shorts[i] = (short) bits);
            case char[] chars -> getWhole(length, in, (i, bits) -> chars[i] = (char) bits);
            case boolean[] flags -> getWhole(length, in, (i, bits) -> flags[i] = bits != 0);
            default -> throw Storers.notDeclared(array, elementType.arrayType());
        }
        return array;
    }

    private static void getFloats(ByteBuffer in, float[] floats) {
        int at = in.arrayOffset() + take(in, (long) floats.length * FLOAT_BYTES);
        byte[] bytes = in.array();
        for (int i = 0; i < floats.length; i++, at += FLOAT_BYTES) {
            demandFilled(bytes[at]);
            floats[i] = Float.intBitsToFloat((int) INT.get(bytes, at + 1));
        }
    }

    private static void getDoubles(ByteBuffer in, double[] doubles) {
        int at = in.arrayOffset() + take(in, (long) doubles.length * DOUBLE_BYTES);
        byte[] bytes = in.array();
        for (int i = 0; i < doubles.length; i++, at += DOUBLE_BYTES) {
            demandFilled(bytes[at]);
            doubles[i] = Double.longBitsToDouble((long) LONG.get(bytes, at + 1));
        }
    }

    /// Moves past so many bytes, and returns where they begin.
    private static int take(ByteBuffer in, long bytes) {
        if (bytes > in.remaining()) {
            throw new BufferUnderflowException();
        }
        int from = in.position();
        in.position(from + (int) bytes);
        return from;
    }

    private interface Setter {
        void set(int index, long bits);
    }

    private static void getWhole(int length, ByteBuffer in, Setter elements) {
        for (int i = 0; i < length; i++) {
            demandFilled(in.get());
            elements.set(i, Wire.signed(in));
        }
    }

    private static void demandFilled(byte slot) {
        if (slot == Slot.EMPTY) {
            throw new IllegalArgumentException("the stored array has a null where its type allows none");
        }
    }

    @Override
    public boolean isFaithful(Set<Slot> seen) {
        return true;
    }

    @Override
    public Form form(Set<String> seen) {
        return Form.around("array", Form.of(elementType.getSimpleName()));
    }
}
