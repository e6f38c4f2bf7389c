package dev.tidewater.node.exchange;

import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// A record or a frontier of a lane that exists only as its readers put it together.
///
/// Offsets follow from content, so that all readers agree on them and a checkpoint can name one: a frontier is at
/// `time << 21`, and that time's records follow it in the order of their bytes.
record Item(long offset, long timestampMs, Slice key, Slice value) implements LogRecord {
    static final int INDEX_BITS = 21;

    /// A record that has no place yet. Its value starts with a version, its time and its cause.
    static Item of(Slice key, Slice value) {
        ByteReader in = new ByteReader().reset(value);
        in.getByte();
        return new Item(-1, in.getVarint(), Slice.of(key.toArray()), Slice.of(value.toArray()));
    }

    /// A reader at this offset needs no record before the time that is returned.
    static long timeAt(long offset) {
        return offset >> INDEX_BITS;
    }

    static int compareContent(Item one, Item other) {
        return Arrays.compareUnsigned(one.value.array(), other.value.array());
    }

    /// Only frontiers have a header, and only they have no key.
    @Override
    public @Nullable Slice header(byte[] name) {
        return key.isNull() ? key : null;
    }
}
