package dev.tidewater.testkit;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// Takes apart a value that `Codecs.json` has stored field by field, and that therefore has no cycle.
final class ValueParts {
    /// The way from a value to one of its parts. It leads to the same place in a copy.
    record Path(@Nullable Path parent, String step) {
        private static final Path ROOT = new Path(null, "value");

        Optional<Object> findIn(Object value) {
            return parent == null
                    ? Optional.of(value)
                    : parent.findIn(value).map(owner -> of(owner).get(step));
        }

        @Override
        public String toString() {
            return parent == null ? step : parent + step;
        }
    }

    private ValueParts() {}

    /// For each object that a value holds more than once, its places.
    ///
    /// @param original gives the object that a part stands for
    static List<List<Path>> heldTwiceBy(Object value, UnaryOperator<Object> original) {
        List<List<Path>> twice = new ArrayList<>();
        IdentityHashMap<Object, List<Path>> places = new IdentityHashMap<>();
        visit(value, Path.ROOT, (part, path) -> {
            List<Path> own = places.computeIfAbsent(original.apply(part), _ -> new ArrayList<>());
            own.add(path);
            if (own.size() == 2) {
                twice.add(own);
            }
        });
        return twice;
    }

    private static void visit(Object part, Path path, BiConsumer<Object, Path> visitor) {
        visitor.accept(part, path);
        if (!part.getClass().isArray() || part instanceof Object[]) {
            of(part).forEach((step, inner) -> {
                if (inner != null && hasParts(inner)) {
                    visit(inner, new Path(path, step), visitor);
                }
            });
        }
    }

    /// All that it holds now, at any depth.
    static List<@Nullable Object> contentsOf(Object part) {
        List<@Nullable Object> contents = new ArrayList<>();
        of(part).forEach((step, inner) -> {
            contents.add(step);
            contents.add(inner != null && hasParts(inner) ? contentsOf(inner) : String.valueOf(inner));
        });
        return contents;
    }

    private static boolean hasParts(Object part) {
        return part instanceof Collection<?>
                || part instanceof Map<?, ?>
                || part instanceof Optional<?>
                || part.getClass().isArray()
                || (isOfJob(part.getClass()) && !(part instanceof Enum<?>));
    }

    private static boolean isOfJob(Class<?> type) {
        return !type.getModule().isNamed();
    }

    /// Its direct parts, by their steps. Those of sets and maps go by contents, since a copy may have another order.
    private static Map<String, @Nullable Object> of(Object owner) {
        Map<String, @Nullable Object> parts = new LinkedHashMap<>();
        switch (owner) {
            case Map<?, ?> map -> map.forEach((key, value) -> parts.put(stepTo(key), value));
            case Set<?> set -> set.forEach(element -> parts.put(stepTo(element), element));
            case Collection<?> all -> all.forEach(element -> parts.put(stepTo(parts.size()), element));
            case Optional<?> optional -> parts.put(".get()", optional.orElse(null));
            case Object array
            when array.getClass().isArray() -> {
                for (int index = 0; index < Array.getLength(array); index++) {
                    parts.put(stepTo(index), Array.get(array, index));
                }
            }
            default -> addFields(owner, parts);
        }
        return parts;
    }

    private static String stepTo(@Nullable Object key) {
        return "[" + (key != null && hasParts(key) ? contentsOf(key) : key) + "]";
    }

    private static void addFields(Object owner, Map<String, @Nullable Object> parts) {
        for (Class<?> type = owner.getClass(); isOfJob(type); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0 && !field.isSynthetic()) {
                    parts.put("." + field.getName(), read(field, owner));
                }
            }
        }
    }

    private static @Nullable Object read(Field field, Object owner) {
        field.setAccessible(true);
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new AssertionError(field + " has been made accessible", e);
        }
    }
}
