package dev.tidewater.api.fields;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import dev.tidewater.api.Nesting;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.Set;

/// Stores the length of an array of objects, and then its elements.
record ArrayStorer(Class<?> elementType, Slot element) implements Storer {
    @Override
    public void write(Object array, ByteWriter out, int depth) {
        int inside = Nesting.inside(depth);
        int length = Array.getLength(array);
        out.putVarint(length);
        for (int i = 0; i < length; i++) {
            element.write(Array.get(array, i), out, inside);
        }
    }

    @Override
    public Object read(ByteBuffer in, int depth) {
        int inside = Nesting.inside(depth);
        int length = Wire.count(in);
        Object array = Array.newInstance(elementType, length);
        for (int i = 0; i < length; i++) {
            Array.set(array, i, element.read(in, inside));
        }
        return array;
    }

    @Override
    public boolean isFaithful(Set<Slot> seen) {
        return element.isFaithful(seen);
    }

    @Override
    public Form form(Set<String> seen) {
        return Form.around("array", element.form(seen));
    }
}
