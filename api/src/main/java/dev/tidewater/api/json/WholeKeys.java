package dev.tidewater.api.json;

import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.tidewater.api.fields.Instances;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

    /// JSON has one null for an `Optional` that is null and for one that is empty, so those have always been one key.
    private static boolean equalsButForNullOptionals(Object key, Object back) {
        return unsetOptionals(key, back, Collections.newSetFromMap(new IdentityHashMap<>())) && key.equals(back);
    }

    /// Makes each empty `Optional` of the copy null where the key's is, and returns whether there was any.
    @SuppressWarnings("ReferenceEquality")
    private static boolean unsetOptionals(@Nullable Object key, @Nullable Object copy, Set<Object> seen) {
        if (key == null || copy == null || key == copy || !seen.add(copy)) {
            return false;
        }
        boolean found = false;
        if (key instanceof List<?> own && copy instanceof List<?> copied) {
            for (int i = 0; i < Math.min(own.size(), copied.size()); i++) {
                found |= unsetOptionals(own.get(i), copied.get(i), seen);
            }
        } else if (key instanceof Optional<?> own && copy instanceof Optional<?> copied) {
            found = unsetOptionals(own.orElse(null), copied.orElse(null), seen);
        } else if (key.getClass() == copy.getClass()) {
            for (Class<?> type = key.getClass();
                    type != null && !JsonFlaws.isLibrary(type);
                    type = type.getSuperclass()) {
                for (Field field : type.getDeclaredFields()) {
                    found |= (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
                            && field.trySetAccessible()
                            && unsetIn(field, key, copy, seen);
                }
            }
        }
        return found;
    }

    private static boolean unsetIn(Field field, Object key, Object copy, Set<Object> seen) {
        try {
            Object own = field.get(key);
            Object copied = field.get(copy);
            if (own == null
                    && copied != null
                    && copied.equals(Instances.absent(field.getType()))
                    && !(copy instanceof Record)) {
                field.set(copy, null);
                return true;
            }
            return unsetOptionals(own, copied, seen);
        } catch (IllegalAccessException e) {
            throw new IllegalArgumentException("cannot compare " + field, e);
        }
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
                                Mappers.REVEALING.writeValueAsBytes(key), Mappers.REVEALING.writeValueAsBytes(back));
        if (!isKept && !equalsButForNullOptionals(key, back)) {
            throw new IllegalArgumentException(
                    ("this %s would come back as another key: give a class with subclasses @JsonTypeInfo,"
                                    + " and each field a getter or @JsonProperty")
                            .formatted(key.getClass().getName()));
        }
    }
}
