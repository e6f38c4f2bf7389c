package dev.tidewater.api.fields;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import java.nio.ByteBuffer;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A place for a value or null, after a byte that says which. It exists before its storer, since a type may contain
/// itself.
final class Slot {
    static final byte EMPTY = 0;
    static final byte FILLED = 1;

    private @Nullable Storer storer;

    void fill(Storer filling) {
        storer = filling;
    }

    boolean isUnstorable() {
        return storer instanceof Unstorable;
    }

    void write(@Nullable Object value, ByteWriter out, int depth) {
        out.putByte(value == null ? EMPTY : FILLED);
        if (value != null) {
            requireNonNull(storer).write(value, out, depth);
        }
    }

    @Nullable
    Object read(ByteBuffer in, int depth) {
        return in.get() == EMPTY ? null : requireNonNull(storer).read(in, depth);
    }

    boolean isFaithful(Set<Slot> seen) {
        return !seen.add(this) || requireNonNull(storer).isFaithful(seen);
    }

    Form form(Set<String> seen) {
        return requireNonNull(storer).form(seen);
    }
}
