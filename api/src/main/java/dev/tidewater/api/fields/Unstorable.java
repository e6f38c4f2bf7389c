package dev.tidewater.api.fields;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;

/// A type whose values would not come back as they were. Its form has the flaw for which a job is refused.
record Unstorable(Class<?> type, String advice) implements Storer {
    Unstorable in(Field field) {
        return new Unstorable(
                type,
                "%s (it is in field '%s' of %s)"
                        .formatted(
                                advice,
                                field.getName(),
                                field.getDeclaringClass().getSimpleName()));
    }

    private String reason() {
        return type.getName() + " cannot be stored: " + advice;
    }

    @Override
    public void write(Object value, ByteWriter out, int depth) {
        throw new IllegalArgumentException(reason());
    }

    @Override
    public Object read(ByteBuffer in, int depth) {
        throw new IllegalArgumentException(reason());
    }

    @Override
    public Form form(Set<String> seen) {
        return Form.of(type.getSimpleName()).with(List.of(new Form.Flaw(reason(), false)));
    }
}
