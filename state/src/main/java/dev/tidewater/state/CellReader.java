package dev.tidewater.state;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import java.util.Arrays;

/// Steps through cells as runs store them. `key` and `value` view the current one; a removal's value is null.
///
/// ```
/// hash (4)   key length (varint)   value length + 1 (varint)   key   value
/// ```
final class CellReader {
    final Slice key = new Slice();
    final Slice value = new Slice();
    int hash;

    private final ByteReader in = new ByteReader();

    static void putHeader(ByteWriter out, int hash, int keyLength, int valueLength) {
        out.putInt(hash);
        out.putVarint(keyLength);
        out.putVarint(valueLength + 1L);
    }

    void reset(byte[] bytes, int offset, int length) {
        in.reset(bytes, offset, length);
    }

    boolean next() {
        if (in.remaining() == 0) {
            return false;
        }
        hash = in.getInt();
        int keyLength = (int) in.getVarint();
        int valueLength = (int) in.getVarint() - 1;
        in.getBytes(keyLength, key);
        if (valueLength == Cell.ABSENT) {
            value.set(key.array(), 0, Cell.ABSENT);
        } else {
            in.getBytes(valueLength, value);
        }
        return true;
    }

    boolean hasKey(Slice other) {
        int end = key.offset() + key.length();
        int otherEnd = other.offset() + other.length();
        return Arrays.equals(key.array(), key.offset(), end, other.array(), other.offset(), otherEnd);
    }

    /// Appends the current cell, header and all.
    void copyTo(ByteWriter out) {
        putHeader(out, hash, key.length(), value.length());
        key.copyTo(out);
        value.copyTo(out);
    }
}
