package dev.tidewater.state.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/// Reads and writes native memory at an address, in the machine's byte order.
final class Native {
    private static final VarHandle INT = ValueLayout.JAVA_INT_UNALIGNED.varHandle();
    private static final VarHandle LONG = ValueLayout.JAVA_LONG_UNALIGNED.varHandle();

    private Native() {}

    static byte getByte(long address) {
        return Memory.ALL.get(ValueLayout.JAVA_BYTE, address);
    }

    static int getInt(long address) {
        return (int) INT.get(Memory.ALL, address);
    }

    static void putInt(long address, int value) {
        INT.set(Memory.ALL, address, value);
    }

    static long getLong(long address) {
        return (long) LONG.get(Memory.ALL, address);
    }

    static void putLong(long address, long value) {
        LONG.set(Memory.ALL, address, value);
    }

    static void read(long address, byte[] into, int offset, int length) {
        MemorySegment.copy(Memory.ALL, ValueLayout.JAVA_BYTE, address, into, offset, length);
    }

    static void write(long address, byte[] from, int offset, int length) {
        MemorySegment.copy(from, offset, Memory.ALL, ValueLayout.JAVA_BYTE, address, length);
    }
}
