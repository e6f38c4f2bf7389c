package dev.tidewater.api.fields;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.Collection;
import java.util.Map;
import java.util.Set;

/// Stores what is declared as an `Object`, a `Number` or a `CharSequence`, after the name of its class, so that a
/// `Long` stays one. That must be a [Scalar], a collection or a map: an upgrade could not check a class that is
/// declared nowhere.
record AnyStorer(Class<?> declared, Slot collection, Slot map, boolean isExact) implements Storer {
    private static final String COLLECTION = "[";
    private static final String MAP = "{";
    /// A mere `Object`, such as a lock.
    private static final String BARE = "Object";

    @Override
    public void write(Object value, ByteWriter out, int depth) {
        Scalar scalar = Scalar.of(value instanceof ZoneId ? ZoneId.class : value.getClass());
        if (scalar != null) {
            Wire.putText(scalar.declared().getSimpleName(), out);
            (isExact ? scalar.exact() : scalar).write(value, out, depth);
        } else if (isExact && value.getClass() == Object.class) {
            Wire.putText(BARE, out);
        } else if (value instanceof Collection || value instanceof Map) {
            Wire.putText(value instanceof Map ? MAP : COLLECTION, out);
            (value instanceof Map ? map : collection).write(value, out, depth);
        } else {
            throw Storers.notDeclared(value, declared);
        }
    }

    @Override
    public Object read(ByteBuffer in, int depth) {
        String name = Wire.text(in);
        return requireNonNull(
                switch (name) {
                    case COLLECTION -> collection.read(in, depth);
                    case BARE -> new Object();
                    case MAP -> map.read(in, depth);
                    default -> requireNonNull(Scalar.named(name), name).read(in, depth);
                });
    }

    @Override
    public Form form(Set<String> seen) {
        return Form.of(declared.getSimpleName());
    }
}
