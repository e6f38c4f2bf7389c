package dev.tidewater.state.memory;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/// A cell in memory, read in place at its address.
///
/// ```
/// 0 hash   4 bin   8 epoch   12 note   16 value length   20 flags and key length   24 key, then value
/// ```
///
/// `epoch` is the bin's epoch when the cell was last changed, 0 if it came from a file, or negative after a [Spill].
/// `note` is a changed cell's place in its bin's [Changes], a pending cell's ticket, or the time at which a cell was
/// pinned.
public final class Cell {
    static final int ALIGNMENT = 16;
    /// The value length of a cell that is known not to exist.
    public static final int ABSENT = -1;
    public static final int MAX_KEY_BYTES = (1 << 28) - 1;

    /// Used since the cleaner last came by.
    public static final int USED = 1 << 28;
    /// Fetched for a reader that has not come back for it yet.
    public static final int PINNED = 1 << 29;
    /// Stands in for a read that is under way.
    public static final int PENDING = 1 << 30;
    /// No longer in the index.
    public static final int DEAD = 1 << 31;

    private static final int HEADER_BYTES = 24;
    /// A name's state, and the length of a short key.
    private static final int NAME_HEAD_BYTES = Integer.BYTES + 1;

    private static final long NAME_HEAD_MASK = (1L << (NAME_HEAD_BYTES * Byte.SIZE)) - 1;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final VarHandle KEY_WORD =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Cell() {}

    /// The hash that orders a bin's files, so it is part of their format. Each bin has a random seed, so that nobody
    /// can choose keys that collide.
    public static int hash(long seed, byte[] key, int offset, int length) {
        long hash = mix(seed + length);
        int last = offset + length - Long.BYTES;
        if (length < Long.BYTES) {
            long word = 0;
            for (int i = 0; i < length; i++) {
                word = word << Byte.SIZE | (key[offset + i] & 0xff);
            }
            return (int) mix(mix(hash ^ word));
        }
        for (int at = offset; at < last; at += Long.BYTES) {
            hash = mix(hash ^ (long) KEY_WORD.get(key, at));
        }
        return (int) mix(mix(hash ^ (long) KEY_WORD.get(key, last)));
    }

    /// Folds the two halves of a 128-bit product together.
    public static long mix(long value) {
        long odd = 0x9e3779b97f4a7c15L;
        return (value * odd) ^ Math.unsignedMultiplyHigh(value, odd);
    }

    public static int size(int keyLength, int valueLength) {
        return (HEADER_BYTES + keyLength + Math.max(valueLength, 0) + ALIGNMENT - 1) & -ALIGNMENT;
    }

    public static int size(long cell) {
        return size(keyLength(cell), valueLength(cell));
    }

    /// Starts an unchanged cell with no flags. The caller sets its value.
    public static void create(long cell, int hash, int bin, Slice key) {
        Native.putInt(cell, hash);
        Native.putInt(cell + 4, bin);
        setEpoch(cell, 0);
        Native.putInt(cell + 20, key.length());
        Native.write(cell + HEADER_BYTES, key.array(), key.offset(), key.length());
    }

    public static boolean matches(long cell, int bin, byte[] key, int offset, int length) {
        return bin(cell) == bin && keyLength(cell) == length && holds(cell + HEADER_BYTES, key, offset, length);
    }

    /// Appends the value of a cell that exists, is marked only as used, and has a name with these parts, as
    /// [dev.tidewater.core.bin.CellNames] writes it. Returns false for any other, and for any with a long key.
    public static boolean copyValueIfUsed(long cell, int bin, int state, Slice key, ByteWriter entry, ByteWriter into) {
        int keyLength = key.length();
        int entryLength = entry.length();
        int valueLength = valueLength(cell);
        long keyAt = cell + HEADER_BYTES + NAME_HEAD_BYTES;
        boolean isSame = keyLength < Byte.MAX_VALUE
                && entryLength < MAX_KEY_BYTES / 2
                && Native.getInt(cell + 20) == (USED | (NAME_HEAD_BYTES + keyLength + entryLength))
                && bin(cell) == bin
                && valueLength != ABSENT
                && (bigEndian(Native.getLong(keyAt - Long.BYTES)) & NAME_HEAD_MASK)
                        == (Integer.toUnsignedLong(state) << Byte.SIZE | (keyLength + 1))
                && holds(keyAt, key.array(), key.offset(), keyLength)
                && holds(keyAt + keyLength, entry.array(), 0, entryLength);
        if (isSame) {
            copy(keyAt + keyLength + entryLength, valueLength, into);
        }
        return isSame;
    }

    private static long bigEndian(long word) {
        return ByteOrder.nativeOrder() == ByteOrder.BIG_ENDIAN ? word : Long.reverseBytes(word);
    }

    /// Whether a name, or a part of one, has these bytes.
    private static boolean holds(long stored, byte[] bytes, int offset, int length) {
        if (length >= Long.BYTES && length <= 2 * Long.BYTES) {
            return (differenceAt(0, stored, bytes, offset) | differenceAt(length - Long.BYTES, stored, bytes, offset))
                    == 0;
        }
        return length == 0 || holdsOfAnyLength(stored, bytes, offset, length);
    }

    private static boolean holdsOfAnyLength(long stored, byte[] bytes, int offset, int length) {
        long difference = 0;
        if (length < Long.BYTES) {
            for (int at = 0; at < length; at++) {
                difference |= Native.getByte(stored + at) ^ bytes[offset + at];
            }
            return difference == 0;
        }
        int last = length - Long.BYTES;
        for (int word = 0; word < last; word += Long.BYTES) {
            difference |= differenceAt(word, stored, bytes, offset);
        }
        return (difference | differenceAt(last, stored, bytes, offset)) == 0;
    }

    /// Whether a cell is marked only as used, and has a value of this length.
    public static boolean isUsedWith(long cell, int valueLength) {
        return flags(cell) == USED && valueLength(cell) == valueLength;
    }

    private static long differenceAt(int word, long stored, byte[] key, int offset) {
        return Native.getLong(stored + word) ^ (long) WORD.get(key, offset + word);
    }

    public static int hashOf(long cell) {
        return Native.getInt(cell);
    }

    public static int bin(long cell) {
        return Native.getInt(cell + 4);
    }

    public static int epoch(long cell) {
        return Native.getInt(cell + 8);
    }

    public static void setEpoch(long cell, int epoch) {
        Native.putInt(cell + 8, epoch);
    }

    public static int note(long cell) {
        return Native.getInt(cell + 12);
    }

    public static void setNote(long cell, int note) {
        Native.putInt(cell + 12, note);
    }

    public static int valueLength(long cell) {
        return Native.getInt(cell + 16);
    }

    public static int keyLength(long cell) {
        return Native.getInt(cell + 20) & MAX_KEY_BYTES;
    }

    public static int flags(long cell) {
        return Native.getInt(cell + 20) & ~MAX_KEY_BYTES;
    }

    public static void setFlags(long cell, int flags) {
        Native.putInt(cell + 20, keyLength(cell) | flags);
    }

    /// A null value marks the cell absent.
    public static void setValue(long cell, Slice value) {
        int length = value.length();
        Native.putInt(cell + 16, length);
        long at = cell + HEADER_BYTES + keyLength(cell);
        if (length == Long.BYTES) {
            Native.putLong(at, (long) WORD.get(value.array(), value.offset()));
        } else if (isCopiedByWords(length)) {
            for (int word = length; word > 0; ) {
                word = Math.max(word - Long.BYTES, 0);
                Native.putLong(at + word, (long) WORD.get(value.array(), value.offset() + word));
            }
        } else if (length > 0) {
            Native.write(at, value.array(), value.offset(), length);
        }
    }

    public static void copyValue(long cell, ByteWriter into) {
        copy(cell + HEADER_BYTES + keyLength(cell), valueLength(cell), into);
    }

    public static void copyKey(long cell, ByteWriter into) {
        copy(cell + HEADER_BYTES, keyLength(cell), into);
    }

    public static void copyKeyAndValue(long cell, ByteWriter into) {
        copy(cell + HEADER_BYTES, keyLength(cell) + Math.max(valueLength(cell), 0), into);
    }

    private static void copy(long from, int length, ByteWriter into) {
        int at = into.reserve(length);
        if (length == Long.BYTES) {
            WORD.set(into.array(), at, Native.getLong(from));
        } else if (isCopiedByWords(length)) {
            for (int word = length; word > 0; ) {
                word = Math.max(word - Long.BYTES, 0);
                WORD.set(into.array(), at + word, Native.getLong(from + word));
            }
        } else {
            Native.read(from, into.array(), at, length);
        }
    }

    /// The JVM's own copy of a short value is far slower where the cell's neighbours are not in the processor's cache.
    /// See `journal/event-path.md`.
    private static boolean isCopiedByWords(int length) {
        return length >= Long.BYTES && length <= 8 * Long.BYTES;
    }
}
