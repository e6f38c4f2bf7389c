package dev.tidewater.api.fields;

import dev.tidewater.internal.graph.RefusesNull;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.regex.Pattern;

/// Looks behind an unmodifiable view. Nothing can be added through one, but what it wraps still decides how a key is
/// looked up, and whether a lookup changes the order.
final class Shielded {
    /// Besides those that [Wrappers#shields] knows.
    private static final Set<Class<?>> OTHER_VIEWS = Set.of(
            Collections.unmodifiableCollection(new ArrayList<>()).getClass(),
            Collections.unmodifiableSequencedCollection(new ArrayList<>()).getClass(),
            Collections.unmodifiableSequencedSet(new LinkedHashSet<>()).getClass(),
            Collections.unmodifiableSequencedMap(new LinkedHashMap<>()).getClass(),
            Collections.checkedSet(new HashSet<>(), Object.class).getClass(),
            Collections.checkedMap(new HashMap<>(), Object.class, Object.class).getClass());

    /// The classes of other libraries that are known to find a key by `equals`, unless they are sorted.
    private static final Pattern BY_EQUALITY =
            Pattern.compile("com\\.google\\.(protobuf\\.|common\\.collect\\.\\w*Immutable)");

    private Shielded() {}

    /// @param asSeen the arrangement that has its contents in their order
    /// @throws IllegalArgumentException if no arrangement looks keys up as it does
    @SuppressWarnings("ReferenceEquality")
    static Arrangement arrangementOf(Object container, Arrangement asSeen) {
        Object inner = innermost(container);
        if (inner == container) {
            return asSeen;
        }
        return switch (inner) {
            case SortedSet<?> set when set.comparator() == String.CASE_INSENSITIVE_ORDER -> Arrangement.IGNORING_CASE;
            case SortedMap<?, ?> map
            when map.comparator() == String.CASE_INSENSITIVE_ORDER -> Arrangement.IGNORING_CASE;
            case SortedSet<?> _, SortedMap<?, ?> _ -> Arrangement.of(inner, false);
            case Set<?> _, Map<?, ?> _
            when hasOwnLookup(inner) ->
                throw new IllegalArgumentException(
                        "a view of a %s cannot be stored, since it looks keys up in its own way: wrap a hashed, linked or tree set or map"
                                .formatted(inner.getClass().getName()));
            case LinkedHashMap<?, ?> map
            when container instanceof Map && Arrangement.isByAccess(map) -> Arrangement.ACCESSED;
            default -> asSeen;
        };
    }

    private static Object innermost(Object container) {
        boolean isView = Wrappers.shields(container)
                || Wrappers.forwards(container)
                || OTHER_VIEWS.contains(container.getClass());
        Object inside = isView ? Wrappers.inside(container) : null;
        return inside == null ? container : innermost(inside);
    }

    private static boolean hasOwnLookup(Object container) {
        if (container instanceof RefusesNull
                || BY_EQUALITY.matcher(container.getClass().getName()).lookingAt()) {
            return false;
        }
        try {
            Class<?> owner = container
                    .getClass()
                    .getMethod(container instanceof Map ? "get" : "contains", Object.class)
                    .getDeclaringClass();
            return owner.getNestHost() == IdentityHashMap.class
                    || (!Storers.isOfJdk(owner) && KnownContainers.arrangementOf(container, false) == null);
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException(e);
        }
    }
}
