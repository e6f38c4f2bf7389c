package dev.tidewater.api.json;

import dev.tidewater.api.fields.Instances;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// JSON has one null for an `Optional` that is null and for one that is empty, so those have always been one key.
final class NullOptionals {
    /// The objects whose fields are being compared. One of those may refer back to them.
    private final Set<Object> open = Collections.newSetFromMap(new IdentityHashMap<>());

    private NullOptionals() {}

    /// Whether a key equals the copy that was read from its JSON, if each null `Optional` counts as empty. This can
    /// change the copy.
    static boolean areOnlyDifference(Object key, Object copy) {
        return new NullOptionals().areAlike(key, copy);
    }

    private boolean areAlike(@Nullable Object key, @Nullable Object copy) {
        if (Objects.deepEquals(key, copy)) {
            return true;
        }
        return copy != null
                && switch (key) {
                    case null -> copy.equals(Instances.absent(copy.getClass()));
                    case Optional<?> own
                    when copy instanceof Optional<?> copied -> areAlike(own.orElse(null), copied.orElse(null));
                    case Object[] own
                    when copy instanceof Object[] copied -> inOrder(Arrays.asList(own), Arrays.asList(copied));
                    case Map<?, ?> own
                    when copy instanceof Map<?, ?> copied -> inAnyOrder(own.entrySet(), copied.entrySet());
                    case Map.Entry<?, ?> own
                    when copy instanceof Map.Entry<?, ?> copied ->
                        Objects.equals(own.getKey(), copied.getKey()) && areAlike(own.getValue(), copied.getValue());
                    case Set<?> own when copy instanceof Set<?> copied -> inAnyOrder(own, copied);
                    case Collection<?> own
                    when copy instanceof Collection<?> copied -> inOrder(new ArrayList<>(own), new ArrayList<>(copied));
                    default ->
                        key.getClass() == copy.getClass()
                                && !(key instanceof Enum<?>)
                                && !JsonFlaws.isLibrary(key.getClass())
                                && inFields(key, copy);
                };
    }

    private boolean inOrder(List<?> own, List<?> copied) {
        return own.size() == copied.size()
                && IntStream.range(0, own.size()).allMatch(at -> areAlike(own.get(at), copied.get(at)));
    }

    private boolean inAnyOrder(Set<?> own, Set<?> copied) {
        return own.size() == copied.size()
                && own.stream().allMatch(one -> copied.stream().anyMatch(other -> areAlike(one, other)));
    }

    /// Only a class's `equals` knows which of its fields count, so the copy takes the key's where they are alike.
    private boolean inFields(Object key, Object copy) {
        if (!open.add(key)) {
            return true;
        }
        boolean areAllAlike = true;
        for (Class<?> type = key.getClass(); type != null && !JsonFlaws.isLibrary(type); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0) {
                    areAllAlike &= field.trySetAccessible() && alignIfAlike(field, key, copy);
                }
            }
        }
        open.remove(key);
        return key instanceof Record ? areAllAlike : key.equals(copy);
    }

    private boolean alignIfAlike(Field field, Object key, Object copy) {
        try {
            boolean isAlike = areAlike(field.get(key), field.get(copy));
            if (isAlike && !(copy instanceof Record)) {
                field.set(copy, field.get(key));
            }
            return isAlike;
        } catch (IllegalAccessException e) {
            throw new IllegalArgumentException("cannot compare " + field, e);
        }
    }
}
