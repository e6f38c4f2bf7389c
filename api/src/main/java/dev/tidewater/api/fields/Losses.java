package dev.tidewater.api.fields;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Finds the fields that an existing job's state would lose, in classes for which a new job is refused.
public final class Losses {
    private Losses() {}

    /// Whether what a constructor has made can stand for what was put. A lock or a logger holds nothing worth keeping,
    /// and
    /// patterns and formatters have no `equals`.
    static boolean isAsGoodAs(@Nullable Object made, @Nullable Object given) {
        if (made == null || given == null || made.getClass() != given.getClass()) {
            return Objects.equals(made, given);
        }
        return switch (given) {
            case Lock _, ReadWriteLock _, System.Logger _ -> true;
            case Pattern pattern ->
                pattern.pattern().equals(made.toString()) && pattern.flags() == ((Pattern) made).flags();
            case DateTimeFormatter formatter -> formatter.toString().equals(made.toString());
            default -> given.getClass() == Object.class || given.equals(made);
        };
    }

    /// Compares a value with what its JSON gives back. It looks for fields of the job's classes that are gone or have
    /// another number or text. It leaves alone a set's elements, and what JSON does to the JDK's other classes.
    ///
    /// @throws IllegalArgumentException if it finds one
    public static void checkNone(Object given, Object back) {
        try {
            compare(given, back, "the value", Collections.newSetFromMap(new IdentityHashMap<>()));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private static void compare(@Nullable Object given, @Nullable Object back, Object place, Set<Object> seen)
            throws IllegalAccessException {
        if (given == back || given == null) {
            return;
        } else if (back == null || differsOutright(given, back)) {
            throw new IllegalArgumentException(
                    "%s would not come back from this class's JSON: make the field public, or transient if it is a cache, or make the class one that a new job can store and that has no transient field"
                            .formatted(
                                    place instanceof Field field
                                            ? "field '%s' of %s"
                                                    .formatted(
                                                            field.getName(),
                                                            field.getDeclaringClass()
                                                                    .getSimpleName())
                                            : place));
        }
        if (!seen.add(given)) {
            return;
        } else if (given instanceof Map<?, ?> map && back instanceof Map<?, ?> other) {
            Map<?, ?> byKey = new HashMap<>(other);
            for (Map.Entry<?, ?> entry : map.entrySet()) {
                if (byKey.containsKey(entry.getKey())) {
                    compare(entry.getValue(), byKey.get(entry.getKey()), place, seen);
                }
            }
        } else if (given instanceof Object[] array && back instanceof Object[] other) {
            compare(Arrays.asList(array), Arrays.asList(other), place, seen);
        } else if (given instanceof List<?> list && back instanceof List<?> other) {
            Iterator<?> items = other.iterator();
            for (Object item : list) {
                compare(item, items.next(), place, seen);
            }
        } else if (given.getClass() == back.getClass() && !(given instanceof Collection)) {
            for (Class<?> owner = given.getClass();
                    !owner.isArray() && !owner.getModule().isNamed();
                    owner = owner.getSuperclass()) {
                for (Field field : ObjectStorer.instanceFields(owner)) {
                    if (!Modifier.isTransient(field.getModifiers())
                            && !field.isSynthetic()
                            && field.trySetAccessible()) {
                        compare(field.get(given), field.get(back), field, seen);
                    }
                }
            }
        }
    }

    private static boolean differsOutright(Object given, Object back) {
        return switch (given) {
            case Map<?, ?> map -> back instanceof Map<?, ?> other && map.size() != other.size();
            case Collection<?> all -> back instanceof Collection<?> other && all.size() != other.size();
            case Enum<?> constant -> back instanceof Enum && !constant.equals(back);
            case Number _, CharSequence _, Boolean _, Character _ ->
                given.getClass() == back.getClass()
                        && Storers.isOfJdk(given.getClass())
                        && !given.toString().equals(back.toString());
            default ->
                given.getClass().isArray()
                        && given.getClass().getComponentType().isPrimitive()
                        && given.getClass() == back.getClass()
                        && !Objects.deepEquals(given, back);
        };
    }
}
