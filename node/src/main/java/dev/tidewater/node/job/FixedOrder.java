package dev.tidewater.node.job;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// What a job's classes call in place of the JDK's unmodifiable sets and maps, whose order each process picks at
/// random. These keep the order in which they were given their elements, and refuse the same ones. Each public method
/// with a namesake in `Set`, `Map` or `Collectors` stands in for it: see [OrderRewriter].
public class FixedOrder {
    private static final MethodHandle SET_HASH = hashSetter();

    protected FixedOrder() {}

    @SafeVarargs
    @SuppressWarnings("varargs")
    public static <E> Set<E> of(E... elements) {
        var _ = Set.of(elements);
        return copyOf(Arrays.asList(elements));
    }

    public static <E> Set<E> copyOf(Collection<? extends E> elements) {
        Set<E> copy = new LinkedHashSet<>(elements);
        if (copy.contains(null)) {
            throw new NullPointerException("an element is null");
        }
        return Collections.unmodifiableSet(copy);
    }

    /// For `Map.of`.
    public static Map<Object, Object> ofPairs(Object[] keysAndValues) {
        Map.Entry<?, ?>[] entries = new Map.Entry<?, ?>[keysAndValues.length / 2];
        Arrays.setAll(entries, pair -> Map.entry(keysAndValues[2 * pair], keysAndValues[2 * pair + 1]));
        return ofEntries(entries);
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    public static <K, V> Map<K, V> ofEntries(Map.Entry<? extends K, ? extends V>... entries) {
        var _ = Map.ofEntries(entries);
        Map<K, V> map = LinkedHashMap.newLinkedHashMap(entries.length);
        for (Map.Entry<? extends K, ? extends V> entry : entries) {
            map.put(entry.getKey(), entry.getValue());
        }
        return Collections.unmodifiableMap(map);
    }

    public static <K, V> Map<K, V> copyOf(Map<? extends K, ? extends V> map) {
        Map<K, V> copy = new LinkedHashMap<>(map);
        if (copy.containsKey(null) || copy.containsValue(null)) {
            throw new NullPointerException("a key or value is null");
        }
        return Collections.unmodifiableMap(copy);
    }

    public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
        return Collectors.collectingAndThen(Collectors.toCollection(LinkedHashSet<T>::new), FixedOrder::copyOf);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
            Function<? super T, ? extends K> key, Function<? super T, ? extends V> value) {
        return toUnmodifiableMap(key, value, (one, other) -> {
            throw new IllegalStateException("Duplicate key (attempted merging values %s and %s)".formatted(one, other));
        });
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
            Function<? super T, ? extends K> key, Function<? super T, ? extends V> value, BinaryOperator<V> merge) {
        return Collectors.collectingAndThen(
                Collectors.toMap(key, value, merge, LinkedHashMap<K, V>::new), FixedOrder::copyOf);
    }

    /// Makes a constant's hash code follow from its name, where the JDK would draw one. That fixes its place, and that
    /// of any record which holds it, in a `HashMap`. Call this before anything has hashed it.
    public static void fixHash(Enum<?> constant) {
        try {
            // Zero would mean that none has been drawn yet.
            SET_HASH.invokeExact((Object) constant, constant.name().hashCode() | Integer.MIN_VALUE);
        } catch (Throwable e) {
            throw new LinkageError("cannot set the hash code of " + constant.name(), e);
        }
    }

    /// The JDK's own constants by which jobs group things.
    static void fixCalendarHashes() {
        Stream.<Enum<?>>concat(Stream.of(DayOfWeek.values()), Stream.of(Month.values()))
                .forEach(FixedOrder::fixHash);
    }

    /// The compiler cannot be told to accept `Unsafe` by name.
    static Object unsafe() throws ReflectiveOperationException {
        Field instance = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
        instance.setAccessible(true);
        return instance.get(null);
    }

    /// `Enum.hashCode` is final, and returns a private field.
    private static MethodHandle hashSetter() {
        try {
            Object unsafe = unsafe();
            Object offset = unsafe.getClass()
                    .getMethod("objectFieldOffset", Field.class)
                    .invoke(unsafe, Enum.class.getDeclaredField("hash"));
            MethodHandle putInt = MethodHandles.publicLookup()
                    .bind(unsafe, "putInt", MethodType.methodType(void.class, Object.class, long.class, int.class));
            return MethodHandles.insertArguments(putInt, 1, offset);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this Java keeps an enum's hash code elsewhere", e);
        }
    }
}
