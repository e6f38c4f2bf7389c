package dev.tidewater.internal.sharing;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import org.jspecify.annotations.Nullable;

/// A collection or map of the JDK, or a subclass of one. Its parts are the subclass's fields, and then its elements, or
/// its keys and values in turn.
record Contents(OwnFields fields) implements Anatomy {
    @Override
    public @Nullable Object[] partsOf(Object container) {
        List<@Nullable Object> parts = new ArrayList<>();
        Collections.addAll(parts, fields.partsOf(container));
        if (container instanceof Map<?, ?> map) {
            map.forEach((key, value) -> {
                parts.add(key);
                parts.add(value);
            });
        } else {
            parts.addAll((Collection<?>) container);
        }
        return parts.toArray();
    }

    @Override
    public long sizeOf(Object container) {
        return fields.count()
                + (container instanceof Map<?, ?> map ? 2L * map.size() : ((Collection<?>) container).size());
    }

    /// A clone has the comparator and the kind of order. A view or a wrapper gives way to a plain one of its kind.
    @Override
    public Object shellFor(Object original) throws ReflectiveOperationException {
        Class<?> type = original.getClass();
        if (original instanceof Cloneable) {
            Class<?> shown = type;
            while (!Anatomies.isOfJdk(shown) || !isPublic(shown)) {
                shown = requireNonNull(shown.getSuperclass());
            }
            return shown.getMethod("clone").invoke(original);
        } else if (!Anatomies.isOfJdk(type)) {
            throw new InstantiationException(type.getName());
        }
        return switch (original) {
            case PriorityQueue<?> heap -> new PriorityQueue<>(heap.comparator());
            case PriorityBlockingQueue<?> heap -> new PriorityBlockingQueue<>(1, heap.comparator());
            case BlockingQueue<?> queue ->
                type.getConstructor(int.class).newInstance(queue.remainingCapacity() + queue.size());
            case Object _
            when isPublic(type) && type.getEnclosingClass() == null ->
                type.getConstructor().newInstance();
            case SortedMap<?, ?> map -> new TreeMap<>(map.comparator());
            case Map<?, ?> _ -> new LinkedHashMap<>();
            case SortedSet<?> set -> new TreeSet<>(set.comparator());
            case Set<?> _ -> new LinkedHashSet<>();
            case Queue<?> _ when !(original instanceof List) -> new ArrayDeque<>();
            default -> new ArrayList<>();
        };
    }

    private static boolean isPublic(Class<?> type) {
        return Modifier.isPublic(type.getModifiers());
    }

    @Override
    @SuppressWarnings("unchecked")
    public Object finish(Object shell, @Nullable Object[] parts) throws IllegalAccessException {
        List<@Nullable Object> items = Arrays.asList(parts).subList(fields.count(), parts.length);
        // A subclass's methods may need its fields, and may change them.
        fields.finish(shell, parts);
        if (shell instanceof Map) {
            var map = (Map<@Nullable Object, @Nullable Object>) shell;
            map.clear();
            for (int i = 0; i < items.size(); i += 2) {
                map.put(items.get(i), items.get(i + 1));
            }
        } else {
            var collection = (Collection<@Nullable Object>) shell;
            collection.clear();
            collection.addAll(items);
        }
        return fields.finish(shell, parts);
    }
}
