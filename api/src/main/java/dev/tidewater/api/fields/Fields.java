package dev.tidewater.api.fields;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Objects;

/// Stores objects of one class so that they come back as they were: every field, each number's class and scale, and
/// each collection's order. JSON has no way to say some of that.
public final class Fields {
    private final Slot root;

    public Fields(Class<?> type) {
        Storers storers = new Storers();
        root = storers.slotFor(storers.types.constructType(type));
    }

    public Form form() {
        return Form.around("fields", root.form(new HashSet<>()));
    }

    /// Appends a value.
    ///
    /// @throws IllegalArgumentException if the value would not come back as it is
    public void write(Object value, ByteWriter out) {
        root.write(Objects.requireNonNull(value), out, 0);
    }

    public Object read(byte[] bytes, int offset, int length) {
        ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
        try {
            Object value = root.read(in, 0);
            if (value == null || in.hasRemaining()) {
                throw new IllegalArgumentException("these bytes are no stored value");
            }
            return value;
        } catch (BufferUnderflowException e) {
            throw new IllegalArgumentException("the stored value is cut short", e);
        }
    }
}
