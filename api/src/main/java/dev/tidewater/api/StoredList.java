package dev.tidewater.api;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/// A list in the form of a [ListCodec], whose elements are decoded only when they are asked for. It never changes, and
/// never reaches a job's code.
final class StoredList<T> extends AbstractList<T> {
    /// Reads and writes what `plain` does.
    record Lazy<T>(ListCodec<T> plain) implements Codec<List<T>> {
        @Override
        public String type() {
            return plain.type();
        }

        @Override
        public void encode(List<T> values, ByteWriter out) {
            if (values instanceof StoredList<T> stored) {
                out.putBytes(stored.bytes, 0, stored.bytes.length);
            } else {
                plain.encode(values, out);
            }
        }

        @Override
        public List<T> decode(byte[] bytes, int offset, int length) {
            return new StoredList<>(plain, Arrays.copyOfRange(bytes, offset, offset + length));
        }
    }

    private final ListCodec<T> codec;
    private final byte[] bytes;
    /// Where each element's length lies, and then the end.
    private final int[] starts;

    private final int size;

    private StoredList(ListCodec<T> codec, byte[] bytes) {
        this.codec = codec;
        this.bytes = bytes;
        int[] found = new int[16];
        int count = 0;
        for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
            int length = ListCodec.nextLength(in, count++);
            found = count < found.length ? found : Arrays.copyOf(found, 4 * count);
            found[count] = in.position(in.position() + length).position();
        }
        this.starts = found;
        this.size = count;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public T get(int index) {
        int from = starts[Objects.checkIndex(index, size)] + Integer.BYTES;
        return codec.element().decode(bytes, from, starts[index + 1] - from);
    }

    /// The list with a value before the element at `index`, and without that at `dropped`, which is no earlier. Either
    /// may be the size.
    StoredList<T> with(int index, T value, int dropped) {
        ByteWriter out = new ByteWriter();
        out.putBytes(bytes, 0, starts[index]);
        codec.encode(List.of(value), out);
        out.putBytes(bytes, starts[index], starts[dropped] - starts[index]);
        int restAt = starts[Math.min(dropped + 1, size)];
        out.putBytes(bytes, restAt, bytes.length - restAt);
        return new StoredList<>(codec, out.toArray());
    }
}
