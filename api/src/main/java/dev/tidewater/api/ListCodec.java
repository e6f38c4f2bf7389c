package dev.tidewater.api;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/// Each element in turn, after its length in four bytes.
record ListCodec<T>(Codec<T> element) implements Codec<List<T>> {
    @Override
    public String type() {
        return "list<" + element.type() + ">";
    }

    @Override
    public Form storedForm() {
        return Form.around("list", Form.of(element));
    }

    @Override
    public Codec<List<T>> forUse(Use use) {
        return new ListCodec<>(element.forUse(use));
    }

    @Override
    public void encode(List<T> values, ByteWriter out) {
        for (T value : values) {
            int at = out.reserve(Integer.BYTES);
            element.encode(value, out);
            ByteBuffer.wrap(out.array()).putInt(at, out.length() - at - Integer.BYTES);
        }
    }

    @Override
    public List<T> decode(byte[] bytes, int offset, int length) {
        List<T> values = new ArrayList<>();
        ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
        while (in.hasRemaining()) {
            int size = nextLength(in, values.size());
            values.add(element.decode(bytes, in.position(), size));
            in.position(in.position() + size);
        }
        return values;
    }

    /// Reads the length of the element with an index.
    static int nextLength(ByteBuffer in, int index) {
        int length = in.remaining() < Integer.BYTES ? -1 : in.getInt();
        if (length < 0 || length > in.remaining()) {
            throw new IllegalArgumentException("element " + index + " of the list is cut short");
        }
        return length;
    }
}
