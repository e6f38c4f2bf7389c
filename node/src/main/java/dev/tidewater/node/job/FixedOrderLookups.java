package dev.tidewater.node.job;

import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.graph.RefusesNull;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Has the results of [FixedOrder] refuse a lookup of null, as the JDK's own do.
public final class FixedOrderLookups {
    private static final class StrictSet<E> extends LinkedHashSet<E> implements RefusesNull {
        @Override
        public boolean contains(@Nullable Object element) {
            return super.contains(requireNonNull(element));
        }
    }

    private static final class StrictMap<K, V> extends LinkedHashMap<K, V> implements RefusesNull {
        @Override
        public @Nullable V get(@Nullable Object key) {
            return super.get(requireNonNull(key));
        }

        @Override
        public V getOrDefault(@Nullable Object key, V otherwise) {
            return super.getOrDefault(requireNonNull(key), otherwise);
        }

        @Override
        public boolean containsKey(@Nullable Object key) {
            return super.containsKey(requireNonNull(key));
        }

        @Override
        public boolean containsValue(@Nullable Object value) {
            return super.containsValue(requireNonNull(value));
        }
    }

    private FixedOrderLookups() {}

    public static <E> Set<E> strict(Set<E> lenient) {
        Set<E> copy = new StrictSet<>();
        copy.addAll(lenient);
        return Collections.unmodifiableSet(copy);
    }

    public static <K, V> Map<K, V> strict(Map<K, V> lenient) {
        Map<K, V> copy = new StrictMap<>();
        copy.putAll(lenient);
        return Collections.unmodifiableMap(copy);
    }

    public static Collector<?, ?, ?> strict(Collector<?, ?, ?> lenient) {
        return Collectors.collectingAndThen(
                lenient, all -> all instanceof Set<?> set ? strict(set) : strict((Map<?, ?>) all));
    }
}
