package dev.tidewater.api.json;

import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Refuses a key that would come back as another, because it is or holds a subclass or has [UnseenFields]. Writing more
/// of it is no way out, since stored state is found by a key's bytes.
final class WholeKeys {
    private final Class<?> declared;
    private final boolean isOpen;
    private final boolean doubtsAll;

    WholeKeys(Class<?> declared, JsonFlaws flaws) {
        this.declared = declared;
        List<Class<?>> open = new ArrayList<>(flaws.openClasses());
        isOpen = open.remove(declared);
        doubtsAll = !open.isEmpty() || flaws.hasUnseenFields();
    }

    void check(Object key, byte[] bytes, ObjectReader reader, ObjectWriter writer) throws IOException {
        if (!doubtsAll && (!isOpen || key.getClass() == declared)) {
            return;
        }
        Object back = reader.readValue(bytes);
        // A class with no `equals`, whose two copies differ too, is compared by all that a sink would write.
        boolean isKept = key.equals(back)
                ? Arrays.equals(bytes, writer.writeValueAsBytes(back))
                : !back.equals(reader.readValue(bytes))
                        && key.getClass() == back.getClass()
                        && Arrays.equals(
                                Mappers.REVEALING.get(declared).writeValueAsBytes(key),
                                Mappers.REVEALING.get(declared).writeValueAsBytes(back));
        if (!isKept && !NullOptionals.areOnlyDifference(key, back)) {
            throw new IllegalArgumentException(
                    ("this %s would come back as another key: give a class with subclasses @JsonTypeInfo,"
                                    + " and each field a getter or @JsonProperty")
                            .formatted(key.getClass().getName()));
        }
    }
}
