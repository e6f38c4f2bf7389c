package dev.tidewater.api.fields;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// How a collection or map orders what it holds and what is added to it. One that is read back does the same.
@SuppressWarnings({"JdkObsolete", "ReferenceEquality"})
enum Arrangement {
    LIST('l'),
    LINKED('k'),
    DEQUE('d'),
    HEAP('h'),
    REVERSED_HEAP('H'),
    SORTED('s'),
    REVERSED('S'),
    /// An unmodifiable view of a set or map in `String.CASE_INSENSITIVE_ORDER`. Only the sixth rules and later write
    /// it.
    IGNORING_CASE('c'),
    BY_CONSTANT('e'),
    INSERTED('i'),
    /// The reversed view of a linked set or map, where what is added comes first.
    PREPENDED('I'),
    ACCESSED('a'),
    /// By hashes, which may differ between processes. It is stored sorted, and comes back in that order.
    NONE('n');

    /// Has an order, so that a job's results do not depend on hashes, but is still sorted whenever it is stored.
    private static final class UnorderedSet extends LinkedHashSet<@Nullable Object> {}

    private static final class UnorderedMap extends LinkedHashMap<@Nullable Object, @Nullable Object> {}

    private static final Arrangement[] ALL = values();

    final byte tag;

    Arrangement(char tag) {
        this.tag = (byte) tag;
    }

    static Arrangement tagged(byte tag) {
        for (Arrangement each : ALL) {
            if (each.tag == tag) {
                return each;
            }
        }
        throw new IllegalArgumentException("the stored value has an unknown kind of collection");
    }

    /// Whether what [#newCollection] or [#newMap] makes can stand in for any value of this type.
    static boolean covers(Class<?> declared) {
        return List.of(
                        ArrayList.class,
                        LinkedList.class,
                        ArrayDeque.class,
                        PriorityQueue.class,
                        TreeSet.class,
                        LinkedHashSet.class,
                        EnumSet.class,
                        TreeMap.class,
                        LinkedHashMap.class,
                        EnumMap.class)
                .stream()
                .anyMatch(declared::isAssignableFrom);
    }

    static boolean isStandIn(Object container) {
        return container instanceof UnorderedSet || container instanceof UnorderedMap || container instanceof TextMap;
    }

    static boolean isHashed(Object container) {
        Collection<?> elements = container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container;
        return elements instanceof Set && !elements.spliterator().hasCharacteristics(Spliterator.ORDERED);
    }

    /// @param ofEnums whether the elements or keys are declared as an enum
    static Arrangement of(Object container, boolean ofEnums) {
        return switch (container) {
            case UnorderedSet _, UnorderedMap _, TextMap _ -> NONE;
            case SortedSet<?> set -> isReversed(set.comparator()) ? REVERSED : SORTED;
            case SortedMap<?, ?> map -> isReversed(map.comparator()) ? REVERSED : SORTED;
            case PriorityQueue<?> heap -> isReversed(heap.comparator()) ? REVERSED_HEAP : HEAP;
            case EnumSet<?> _, EnumMap<?, ?> _ -> ofEnums ? BY_CONSTANT : INSERTED;
            case LinkedHashMap<?, ?> map -> isByAccess(map) ? ACCESSED : INSERTED;
            case LinkedList<?> _ -> LINKED;
            case Queue<?> _ -> DEQUE;
            case Set<?> _, Map<?, ?> _ -> isHashed(container) ? NONE : INSERTED;
            default -> LIST;
        };
    }

    private static boolean isReversed(@Nullable Comparator<?> comparator) {
        boolean isReversed = comparator == (Object) Collections.reverseOrder();
        if (comparator != null && !isReversed && comparator != (Object) Comparator.<String>naturalOrder()) {
            throw new IllegalArgumentException(
                    "a collection's comparator cannot be stored: make its elements Comparable, or keep them in a list");
        }
        return isReversed;
    }

    /// The JDK does not tell, but a copy shows it.
    @SuppressWarnings({"unchecked", "NonApiType"})
    static boolean isByAccess(LinkedHashMap<?, ?> map) {
        var copy = (LinkedHashMap<Object, Object>) map.clone();
        copy.clear();
        List.of(0, 1, 0).forEach(key -> copy.put(key, key));
        return copy.firstEntry().getKey().equals(1);
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    Collection<@Nullable Object> newCollection(Class<?> elementType) {
        return switch (this) {
            case LIST -> new ArrayList<>();
            case LINKED -> new LinkedList<>();
            case DEQUE -> new ArrayDeque();
            case HEAP -> new PriorityQueue();
            case REVERSED_HEAP -> new PriorityQueue(Collections.reverseOrder());
            case SORTED -> new TreeSet();
            case REVERSED -> new TreeSet(Collections.reverseOrder());
            case IGNORING_CASE -> new TreeSet(String.CASE_INSENSITIVE_ORDER);
            case BY_CONSTANT -> EnumSet.noneOf((Class) elementType);
            case INSERTED, ACCESSED -> new LinkedHashSet<>();
            case PREPENDED -> new LinkedHashSet<@Nullable Object>().reversed();
            case NONE -> new UnorderedSet();
        };
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    Map<@Nullable Object, @Nullable Object> newMap(Class<?> keyType) {
        return switch (this) {
            case SORTED -> new TreeMap();
            case REVERSED -> new TreeMap(Collections.reverseOrder());
            case IGNORING_CASE -> new TreeMap(String.CASE_INSENSITIVE_ORDER);
            case BY_CONSTANT -> new EnumMap(keyType);
            case PREPENDED -> new LinkedHashMap<@Nullable Object, @Nullable Object>().reversed();
            case NONE -> new UnorderedMap();
            default -> new LinkedHashMap<>(16, 0.75f, this == ACCESSED);
        };
    }
}
