package dev.tidewater.api.fields;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.internal.graph.Varints;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/// Reads and writes varints, and text as one varint for each `char`, which keeps half of a surrogate pair too.
final class Wire {
    private Wire() {}

    static void putText(String text, ByteWriter out) {
        out.putVarint(text.length());
        for (int i = 0; i < text.length(); i++) {
            out.putVarint(text.charAt(i));
        }
    }

    /// What [#putText] writes.
    static byte[] bytesOf(String text) {
        ByteWriter out = new ByteWriter();
        putText(text, out);
        return out.toArray();
    }

    /// Moves past these bytes if they come next, and returns whether they did.
    static boolean passes(ByteBuffer in, byte[] expected) {
        int at = in.arrayOffset() + in.position();
        if (in.remaining() < expected.length
                || !Arrays.equals(in.array(), at, at + expected.length, expected, 0, expected.length)) {
            return false;
        }
        in.position(in.position() + expected.length);
        return true;
    }

    static String text(ByteBuffer in) {
        char[] chars = new char[count(in)];
        for (int i = 0; i < chars.length; i++) {
            chars[i] = (char) varint(in);
        }
        return new String(chars);
    }

    static void putSigned(long number, ByteWriter out) {
        out.putVarint((number << 1) ^ (number >> 63));
    }

    static long signed(ByteBuffer in) {
        return Varints.fromZigzag(varint(in));
    }

    static void putBytes(byte[] bytes, ByteWriter out) {
        out.putVarint(bytes.length);
        out.putBytes(bytes);
    }

    static byte[] bytes(ByteBuffer in) {
        byte[] bytes = new byte[count(in)];
        in.get(bytes);
        return bytes;
    }

    /// How many items follow, each of which takes a byte or more.
    static int count(ByteBuffer in) {
        long count = varint(in);
        if (count < 0 || count > in.remaining()) {
            throw new IllegalArgumentException("the stored value is cut short");
        }
        return (int) count;
    }

    private static long varint(ByteBuffer in) {
        byte first = in.get();
        return first >= 0 ? first : longVarint(in);
    }

    /// Its first byte has been passed.
    private static long longVarint(ByteBuffer in) {
        int at = in.arrayOffset() + in.position() - 1;
        int length = Varints.length(in.array(), at, in.arrayOffset() + in.limit());
        if (length == 0) {
            throw new BufferUnderflowException();
        }
        in.position(in.position() + length - 1);
        return Varints.get(in.array(), at, length);
    }
}
