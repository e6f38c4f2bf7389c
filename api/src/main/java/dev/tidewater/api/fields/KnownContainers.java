package dev.tidewater.api.fields;

import java.lang.reflect.Constructor;
import java.util.AbstractCollection;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.PriorityBlockingQueue;
import org.apache.avro.generic.GenericArray;
import org.jspecify.annotations.Nullable;

/// The collections and maps that are known to come back from a [ContainerStorer] as they were, and to go on as they
/// would have. Any other may have a bound, an order or an equality that its interface does not show.
@SuppressWarnings("JdkObsolete")
final class KnownContainers {
    /// Their [Arrangement] says all that there is to them.
    private static final Set<Class<?>> PLAIN = Set.of(
            ArrayList.class,
            LinkedList.class,
            ArrayDeque.class,
            PriorityQueue.class,
            HashSet.class,
            LinkedHashSet.class,
            HashMap.class,
            LinkedHashMap.class,
            EnumMap.class,
            Hashtable.class,
            Properties.class,
            ConcurrentHashMap.class,
            ConcurrentHashMap.KeySetView.class,
            ConcurrentLinkedQueue.class,
            ConcurrentLinkedDeque.class,
            CopyOnWriteArraySet.class,
            LinkedTransferQueue.class);

    private static final Set<Class<?>> PLAIN_IF_UNBOUNDED =
            Set.of(LinkedBlockingQueue.class, LinkedBlockingDeque.class);

    private static final Set<Class<?>> SYNCHRONIZED = Set.of(
            Collections.synchronizedSet(Set.of()).getClass(),
            Collections.synchronizedMap(Map.of()).getClass());

    private static final Set<Class<?>> REVERSED_LINKED = Set.of(
            new LinkedHashSet<>().reversed().getClass(),
            new LinkedHashMap<>().reversed().getClass());

    private static final Class<?> REVERSED_DEQUE = new ArrayDeque<>().reversed().getClass();

    private KnownContainers() {}

    /// The arrangement whose collection or map can stand in for it, or null if there is none.
    ///
    /// @param ofEnums whether the elements or keys are declared as an enum
    static @Nullable Arrangement arrangementOf(Object container, boolean ofEnums) {
        if (Wrappers.forwards(container)) {
            Object inside = Wrappers.inside(container);
            if (inside == null) {
                return SYNCHRONIZED.contains(container.getClass())
                                && (Arrangement.isHashed(container) || cannotGrow(container))
                        ? Arrangement.of(container, ofEnums)
                        : null;
            }
            Arrangement inner = arrangementOf(inside, ofEnums);
            return inner == Arrangement.ACCESSED && container instanceof Set ? null : inner;
        } else if (Wrappers.shields(container)) {
            return isUnordered(container) ? Arrangement.NONE : Arrangement.INSERTED;
        } else if (REVERSED_LINKED.contains(container.getClass())) {
            Object base = container instanceof SequencedMap<?, ?> map
                    ? map.reversed()
                    : ((SequencedSet<?>) container).reversed();
            Arrangement inner = arrangementOf(base, ofEnums);
            return inner == Arrangement.INSERTED || inner == Arrangement.NONE ? Arrangement.PREPENDED : null;
        } else if (container.getClass() == REVERSED_DEQUE) {
            return arrangementOf(((Deque<?>) container).reversed(), ofEnums);
        } else if (container.getClass() == CopyOnWriteArraySet.class) {
            return Arrangement.INSERTED;
        }
        return isArranged(container) ? Arrangement.of(container, ofEnums) : null;
    }

    /// Whether it has no order of its own. What stands in for such a one has none either, also when it is wrapped.
    static boolean isUnordered(Object container) {
        Object inside = Wrappers.forwards(container) || Wrappers.shields(container) ? Wrappers.inside(container) : null;
        if (inside != null) {
            return isUnordered(inside);
        }
        return Arrangement.isStandIn(container)
                || (Arrangement.isHashed(container) && !(container instanceof CopyOnWriteArraySet));
    }

    private static boolean isArranged(Object container) {
        Class<?> type = container.getClass();
        if (isPlain(type) || Arrangement.isStandIn(container)) {
            return true;
        } else if (container instanceof Queue) {
            return PLAIN_IF_UNBOUNDED.contains(type) && Objects.equals(settingOf(container), Integer.MAX_VALUE);
        }
        return cannotGrow(container) || container instanceof GenericArray;
    }

    /// Whether it differs only by its contents from what its class's constructor with no arguments makes.
    static boolean isRemade(Object container, Constructor<?> constructor) {
        Class<?> base = Storers.jdkBaseOf(container.getClass());
        boolean isKnown = isPlain(base) || PLAIN_IF_UNBOUNDED.contains(base) || base == PriorityBlockingQueue.class;
        return isKnown
                && (container.getClass().getDeclaredConstructors().length == 1
                        || Objects.equals(settingOf(container), settingOf(Instances.make(constructor))));
    }

    /// All of the JDK's lists append, and its sorted sets and maps show their comparators.
    private static boolean isPlain(Class<?> type) {
        return PLAIN.contains(type)
                || (Storers.isOfJdk(type)
                        && List.of(List.class, SortedSet.class, SortedMap.class, EnumSet.class).stream()
                                .anyMatch(kind -> kind.isAssignableFrom(type)));
    }

    /// What a constructor's argument may have given it.
    private static @Nullable Object settingOf(Object container) {
        return switch (container) {
            case SortedSet<?> set -> set.comparator();
            case SortedMap<?, ?> map -> map.comparator();
            case PriorityQueue<?> heap -> heap.comparator();
            case PriorityBlockingQueue<?> heap -> heap.comparator();
            case LinkedTransferQueue<?> _ -> null;
            case BlockingQueue<?> queue -> queue.remainingCapacity() + queue.size();
            case LinkedHashMap<?, ?> map -> Arrangement.isByAccess(map);
            default -> null;
        };
    }

    /// One that is unmodifiable, or a view that nothing can be added to, is no more than its contents in order.
    private static boolean cannotGrow(Object container) {
        try {
            if (container instanceof Map<?, ?> map) {
                map.putAll(Map.of());
                return inherits(map, AbstractMap.class, "put", Object.class, Object.class);
            }
            ((Collection<?>) container).addAll(List.of());
            return inherits(container, AbstractCollection.class, "add", Object.class)
                    || (inherits(container, AbstractList.class, "add", Object.class)
                            && inherits(container, AbstractList.class, "add", int.class, Object.class));
        } catch (UnsupportedOperationException _) {
            return true;
        }
    }

    private static boolean inherits(Object container, Class<?> from, String method, Class<?>... parameters) {
        try {
            return container.getClass().getMethod(method, parameters).getDeclaringClass() == from;
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException(e);
        }
    }
}
