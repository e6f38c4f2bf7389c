package dev.tidewater.api;

import com.google.protobuf.WireFormat;
import dev.tidewater.internal.graph.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/// Reads a Protobuf message's fields in the order of their numbers, as any usual writer leaves them. A field that is
/// not next reads as absent. It never throws: input that is malformed, or just unusual, is not read to its end.
final class PlainFields {
    private static final VarHandle LOW_FIRST =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle PAIR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int[] EMPTY = {};
    private static final int LOST = Integer.MAX_VALUE;

    private final byte[] bytes;
    private final int end;
    private int at;

    PlainFields(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.at = offset;
        this.end = offset + length;
    }

    /// Whether all that is left is fields that a newer version of the message has added after `lastNumber`.
    boolean passesToEnd(int lastNumber) {
        while (at < end) {
            long tag = shortVarint();
            int wireType = WireFormat.getTagWireType((int) tag);
            if (tag >> 3 <= lastNumber || !pass(wireType)) {
                return false;
            }
        }
        return at == end;
    }

    private boolean pass(int wireType) {
        long size = switch (wireType) {
            case WireFormat.WIRETYPE_VARINT -> {
                varint();
                yield 0;
            }
            case WireFormat.WIRETYPE_FIXED32 -> Integer.BYTES;
            case WireFormat.WIRETYPE_FIXED64 -> Long.BYTES;
            case WireFormat.WIRETYPE_LENGTH_DELIMITED -> shortVarint();
            default -> -1;
        };
        if (size < 0 || size > (long) end - at) {
            return false;
        }
        at += (int) size;
        return true;
    }

    /// A tag or a size, or -1 if it has over four bytes, on which parsers differ.
    private long shortVarint() {
        int from = at;
        long value = varint();
        return at <= end && at - from <= Integer.BYTES ? value : -1;
    }

    long number(int tag, NumberField.Kind kind) {
        return takes(tag) ? NumberField.Kind.fromVarint(kind, varint()) : 0;
    }

    int[] list(int tag, NumberField.Kind kind) {
        if (!takes(tag)) {
            return EMPTY;
        }
        long size = shortVarint();
        if (size < 0 || size > (long) end - at) {
            at = LOST;
            return EMPTY;
        }
        int listEnd = at + (int) size;
        int[] list = new int[varintsBefore(listEnd)];
        if (size > 0 && bytes[listEnd - 1] < 0) {
            at = LOST;
            return EMPTY;
        }
        int count = listEnd < bytes.length ? readShort(list, kind == NumberField.Kind.SINT32 ? 1 : 0) : 0;
        while (at < listEnd) {
            list[count++] = (int) NumberField.Kind.fromVarint(kind, varint());
        }
        at = at == listEnd ? at : LOST;
        return list;
    }

    /// Fills a list as far as its varints have one or two bytes, with no branch on which. Returns how far that is.
    ///
    /// @param signBit 1 if the numbers are zigzagged, and else 0
    private int readShort(int[] list, int signBit) {
        int next = at;
        int count = 0;
        for (; count < list.length; count++) {
            int pair = (char) PAIR.get(bytes, next);
            if ((pair & 0x8080) == 0x8080) {
                break;
            }
            int more = pair >>> 7 & 1;
            int varint = (pair & 0x7f) | (pair >>> 1 & 0x3f80 & -more);
            list[count] = (varint >>> signBit) ^ -(varint & signBit);
            next += 1 + more;
        }
        at = next;
        return count;
    }

    /// Each ends with its only byte whose high bit is clear.
    private int varintsBefore(int listEnd) {
        int count = 0;
        int next = at;
        for (int wordsEnd = next + ((listEnd - next) & -Long.BYTES); next != wordsEnd; next += Long.BYTES) {
            count += Long.bitCount(lastBitsAt(next));
        }
        if (listEnd >= Long.BYTES) {
            return count + Long.bitCount(lastBitsAt(listEnd - Long.BYTES) & ~(-1L >>> ((listEnd - next) * Byte.SIZE)));
        }
        for (; next < listEnd; next++) {
            count += ~bytes[next] >>> 31;
        }
        return count;
    }

    private long lastBitsAt(int word) {
        return ~(long) LOW_FIRST.get(bytes, word) & 0x8080_8080_8080_8080L;
    }

    private boolean takes(int tag) {
        int next = at;
        int rest = tag;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            if (next >= end || bytes[next++] != (byte) (rest | 0x80)) {
                return false;
            }
        }
        if (next >= end || bytes[next] != rest) {
            return false;
        }
        at = next + 1;
        return true;
    }

    private long varint() {
        int next = at;
        if (next < end - 1) {
            int first = bytes[next];
            int second = bytes[next + 1];
            if (first >= 0) {
                at = next + 1;
                return first;
            }
            if (second >= 0) {
                at = next + 2;
                return (first & 0x7f) | second << 7;
            }
        }
        if (next <= bytes.length - Long.BYTES) {
            long word = (long) LOW_FIRST.get(bytes, next);
            long lastBits = ~word & 0x8080_8080_8080_8080L;
            if (lastBits != 0) {
                at = next + ((Long.numberOfTrailingZeros(lastBits) + 1) >>> 3);
                return Varints.gather(word & (lastBits ^ (lastBits - 1)));
            }
        }
        return varintByBytes();
    }

    private long varintByBytes() {
        int from = at;
        int length = Varints.length(bytes, from, end);
        if (!Varints.fits(bytes, from, length)) {
            at = LOST;
            return 0;
        }
        at = from + length;
        return Varints.get(bytes, from, length);
    }
}
