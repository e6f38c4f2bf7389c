package dev.tidewater.state.format;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.state.memory.Cell;
import java.util.Arrays;

/// Steps through cells as runs store them. `key` and `value` view the current one; a removal's value is null.
///
/// ```
/// hash (4)   key length (varint)   value length + 1 (varint)   key   value
/// ```
public final class CellReader {
    public final Slice key = new Slice();
    public final Slice value = new Slice();
    public int hash;

    private final ByteReader in = new ByteReader();

    static void putHeader(ByteWriter out, int hash, int keyLength, int valueLength) {
        out.putInt(hash);
        out.putVarint(keyLength);
        out.putVarint(valueLength + 1L);
    }

    public void reset(byte[] bytes, int offset, int length) {
        in.reset(bytes, offset, length);
    }

    public boolean next() {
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

    public boolean hasKey(Slice other) {
        int end = key.offset() + key.length();
        int otherEnd = other.offset() + other.length();
        return Arrays.equals(key.array(), key.offset(), end, other.array(), other.offset(), otherEnd);
    }

    /// Appends the current cell, header and all.
    public void copyTo(ByteWriter out) {
        putHeader(out, hash, key.length(), value.length());
        key.copyTo(out);
        value.copyTo(out);
    }
}
