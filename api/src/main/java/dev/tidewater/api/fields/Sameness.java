package dev.tidewater.api.fields;

import dev.tidewater.api.Nesting;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// Tells whether a copy can stand for a value: in every field that is not transient, each number's class, and each
/// collection's order, comparator and bound. Where [Losses] passes what it cannot tell, this says no.
public final class Sameness {
    private record Pair(Object given, Object back) {}

    /// The comparisons that are under way. A comparator may refer to the object that holds it.
    private final List<Pair> path = new ArrayList<>();

    private final boolean ignoresMapOrder;

    private Sameness(boolean ignoresMapOrder) {
        this.ignoresMapOrder = ignoresMapOrder;
    }

    /// Compares a value with its copy.
    ///
    /// @param ignoresMapOrder whether a linked map may come back in another order
    public static boolean holds(Object given, Object back, boolean ignoresMapOrder) {
        return new Sameness(ignoresMapOrder).same(given, back);
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean same(@Nullable Object given, @Nullable Object back) {
        if (given == null || back == null || given == back) {
            return given == back;
        } else if (given instanceof Map.Entry<?, ?> entry && Storers.isOfJdk(given.getClass())) {
            return back instanceof Map.Entry<?, ?> other
                    && same(entry.getKey(), other.getKey())
                    && same(entry.getValue(), other.getValue());
        } else if (path.stream().anyMatch(pair -> pair.given == given && pair.back == back)) {
            return true;
        }
        path.add(new Pair(given, back));
        boolean isSame = isContainer(given)
                ? path.size() <= Nesting.LIMIT && isContainer(back) && sameContainers(given, back)
                : given.getClass() == back.getClass() && sameObjects(given, back);
        path.removeLast();
        return isSame;
    }

    private boolean sameObjects(Object given, Object back) {
        Class<?> type = given.getClass();
        if (given instanceof Object[] array) {
            return path.size() <= Nesting.LIMIT && inOrder(Arrays.asList(array), Arrays.asList((Object[]) back));
        } else if (type.isArray()) {
            return Objects.deepEquals(given, back);
        } else if (!Storers.isOfJdk(type)) {
            Class<?> base = Storers.jdkBaseOf(type);
            return path.size() <= Nesting.LIMIT
                    && (base == Object.class || base == Record.class || given.equals(back))
                    && sameFields(given, back);
        } else if (given instanceof Number || given instanceof CharSequence) {
            return given.toString().equals(back.toString());
        }
        return Losses.isAsGoodAs(back, given) || (given instanceof Comparator && sameWhenSerialized(given, back));
    }

    private boolean sameFields(Object given, Object back) {
        try {
            for (Class<?> owner = given.getClass(); !Storers.isOfJdk(owner); owner = owner.getSuperclass()) {
                for (Field field : ObjectStorer.instanceFields(owner)) {
                    if (!Modifier.isTransient(field.getModifiers())
                            && !(field.trySetAccessible() && same(field.get(given), field.get(back)))) {
                        return false;
                    }
                }
            }
            return true;
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private boolean sameContainers(Object given, Object back) {
        Arrangement kind = arrangementOf(given);
        Arrangement backKind = arrangementOf(back);
        if (kind != null && itemsOf(given).isEmpty() && KnownContainers.cannotGrow(given)) {
            return itemsOf(back).isEmpty();
        } else if (kind == Arrangement.NONE) {
            return (backKind == kind || backKind == Arrangement.INSERTED) && inAnyOrder(itemsOf(given), itemsOf(back));
        } else if (ignoresMapOrder && kind == Arrangement.INSERTED && given instanceof Map) {
            return backKind == kind && inAnyOrder(itemsOf(given), itemsOf(back));
        } else if (kind != null) {
            return backKind == kind && inOrder(itemsOf(given), itemsOf(back));
        } else if (given.getClass() != back.getClass()) {
            return false;
        } else if (Wrappers.forwards(given)) {
            Object inside = Wrappers.inside(given);
            return inside != null && same(inside, Wrappers.inside(back));
        }
        return KnownContainers.showsItsSetting(given)
                && same(KnownContainers.settingOf(given), KnownContainers.settingOf(back))
                && sameFields(given, back)
                && (Arrangement.isHashed(given)
                        ? inAnyOrder(itemsOf(given), itemsOf(back))
                        : inOrder(itemsOf(given), itemsOf(back)));
    }

    /// Null if there is more to it, such as a comparator.
    private static @Nullable Arrangement arrangementOf(Object container) {
        try {
            return KnownContainers.arrangementOf(container, false);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    private boolean inOrder(Collection<?> given, Collection<?> back) {
        Iterator<?> others = back.iterator();
        for (Object item : given) {
            if (!others.hasNext() || !same(item, others.next())) {
                return false;
            }
        }
        return !others.hasNext();
    }

    /// Items with no `equals` have to be searched for, which takes quadratic time.
    private boolean inAnyOrder(Collection<?> given, Collection<?> back) {
        Map<@Nullable Object, List<@Nullable Object>> byKey = new HashMap<>();
        back.forEach(item ->
                byKey.computeIfAbsent(keyOf(item), _ -> new ArrayList<>()).add(item));
        List<@Nullable Object> unmatched = new ArrayList<>();
        for (Object item : given) {
            List<@Nullable Object> equal = byKey.get(keyOf(item));
            if (equal == null || !takeMatch(item, equal)) {
                unmatched.add(item);
            }
        }
        List<@Nullable Object> left = new ArrayList<>();
        byKey.values().forEach(left::addAll);
        return unmatched.size() == left.size() && unmatched.stream().allMatch(item -> takeMatch(item, left));
    }

    private boolean takeMatch(@Nullable Object item, List<@Nullable Object> candidates) {
        for (int i = 0; i < candidates.size(); i++) {
            if (same(item, candidates.get(i))) {
                candidates.remove(i);
                return true;
            }
        }
        return false;
    }

    /// The JDK's comparators show what they are made of only to serialization.
    private boolean sameWhenSerialized(Object given, Object back) {
        List<Object> parts = new ArrayList<>();
        List<Object> backParts = new ArrayList<>();
        try {
            return given instanceof Serializable
                    && Arrays.equals(serialized(given, parts), serialized(back, backParts))
                    && inOrder(parts, backParts);
        } catch (IOException _) {
            return false;
        }
    }

    /// Leaves out the parts that have to be compared by themselves, and adds them to the list.
    private static byte[] serialized(Object comparator, List<Object> parts) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream out = new ObjectOutputStream(bytes) {
            {
                enableReplaceObject(true);
            }

            @Override
            protected @Nullable Object replaceObject(Object next) {
                if (next instanceof Serializable && Storers.isOfJdk(next.getClass()) && !isContainer(next)) {
                    return next;
                }
                parts.add(next);
                return null;
            }
        }) {
            out.writeObject(comparator);
        }
        return bytes.toByteArray();
    }

    private static boolean isContainer(Object value) {
        return value instanceof Collection || value instanceof Map;
    }

    private static Collection<?> itemsOf(Object container) {
        return container instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) container;
    }

    private static @Nullable Object keyOf(@Nullable Object item) {
        return item instanceof Map.Entry<?, ?> entry ? entry.getKey() : item;
    }
}
