package dev.tidewater.api.fields;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import dev.tidewater.api.Nesting;
import java.nio.ByteBuffer;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Stores a [Map.Entry] that is used as a pair.
record EntryStorer(Slot key, Slot value) implements Storer {
    @Override
    public void write(Object entry, ByteWriter out, int depth) {
        int inside = Nesting.inside(depth);
        key.write(((Map.Entry<?, ?>) entry).getKey(), out, inside);
        value.write(((Map.Entry<?, ?>) entry).getValue(), out, inside);
    }

    @Override
    public Object read(ByteBuffer in, int depth) {
        int inside = Nesting.inside(depth);
        return new AbstractMap.SimpleEntry<@Nullable Object, @Nullable Object>(
                key.read(in, inside), value.read(in, inside));
    }

    @Override
    public Form form(Set<String> seen) {
        return Form.of("Entry", Map.of("key", key.form(seen), "value", value.form(seen)));
    }
}
