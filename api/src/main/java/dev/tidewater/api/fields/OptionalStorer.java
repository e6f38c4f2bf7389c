package dev.tidewater.api.fields;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;

/// Stores what an [Optional] holds, or null.
record OptionalStorer(Slot content) implements Storer {
    @Override
    public void write(Object value, ByteWriter out, int depth) {
        content.write(((Optional<?>) value).orElse(null), out, depth);
    }

    @Override
    public Object read(ByteBuffer in, int depth) {
        return Optional.ofNullable(content.read(in, depth));
    }

    @Override
    public boolean isFaithful(Set<Slot> seen) {
        return content.isFaithful(seen);
    }

    @Override
    public Form form(Set<String> seen) {
        return Form.around("Optional", content.form(seen));
    }
}
