package dev.tidewater.api.fields;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// Stores a constant by its name, so constants may be added and put in another order.
final class EnumStorer implements Storer {
    private final List<String> names = new ArrayList<>();
    private final Map<String, Object> constants = new TreeMap<>();

    EnumStorer(Class<?> type) {
        for (Object constant : type.getEnumConstants()) {
            try {
                names.add(Storers.nameOf(type.getField(((Enum<?>) constant).name())));
            } catch (NoSuchFieldException e) {
                throw new IllegalStateException(e);
            }
            constants.put(names.getLast(), constant);
        }
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public void write(Object value, ByteWriter out, int depth) {
        Wire.putText(names.get(((Enum<?>) value).ordinal()), out);
    }

    @Override
    public Object read(ByteBuffer in, int depth) {
        return Storers.known(constants, Wire.text(in));
    }

    @Override
    public boolean isFaithful(Set<Slot> seen) {
        return true;
    }

    @Override
    public Form form(Set<String> seen) {
        return Form.ofConstants(names);
    }
}
