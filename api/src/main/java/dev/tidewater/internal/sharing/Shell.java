package dev.tidewater.internal.sharing;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// An empty object that is to stand for another.
///
/// @param inner takes the parts
/// @param outer what holders refer to: the same, within such wrappers as the original had
record Shell(Object inner, Object outer) {
    /// With no regard to wrappers, as before the sixth rules. Null if the object can only be made from its parts.
    static @Nullable Shell bare(Noted noted) throws ReflectiveOperationException {
        Object empty = noted.newShell();
        return empty == null ? null : new Shell(empty, empty);
    }

    /// The same, but a wrapper's has the comparator, order or bound of what that wraps, and refuses the same changes.
    static @Nullable Shell exact(Noted noted, int rules) throws ReflectiveOperationException {
        return noted.anatomy instanceof Contents && !(noted.object instanceof Cloneable)
                ? like(noted.object, noted, rules)
                : bare(noted);
    }

    private static Shell like(Object container, Noted noted, int rules) throws ReflectiveOperationException {
        Anatomy contents = noted.anatomy;
        String type = container.getClass().getName();
        if (Views.isWrapper(container)) {
            Object wrapped = Views.wrappedBy(container);
            // An immutable collection or an `EnumSet` shows only a proxy, and has no comparator.
            Shell within = wrapped instanceof Collection || wrapped instanceof Map
                    ? like(wrapped, noted, rules)
                    : plain(contents.shellFor(container));
            return new Shell(within.inner, wrappedAs(container, within.outer));
        }
        if (type.startsWith("java.util.Collections$") && type.endsWith("SetFromMap")) {
            return plain(setFrom(container, like(Views.wrappedBy(container), noted, rules).outer));
        }
        OwnFields fields = OwnFields.of(container.getClass());
        if (type.equals("java.util.Collections$AsLIFOQueue") || fields == null || !fields.areFinal()) {
            throw new InstantiationException(type);
        }
        var blanks = noted.blanksFor(container, rules);
        Shell empty = plain(blanks == null ? contents.shellFor(container) : blanks.get());
        return type.startsWith("java.util.ImmutableCollections$")
                ? new Shell(empty.inner, shielded(empty.inner))
                : empty;
    }

    private static Shell plain(@Nullable Object empty) {
        return new Shell(requireNonNull(empty), empty);
    }

    @SuppressWarnings("unchecked")
    private static Object setFrom(Object original, Object map) {
        ((Map<?, ?>) map).clear();
        return original instanceof SequencedSet
                ? Collections.newSequencedSetFromMap((SequencedMap<Object, Boolean>) map)
                : Collections.newSetFromMap((Map<Object, Boolean>) map);
    }

    private static Object shielded(Object container) {
        return switch (container) {
            case Map<?, ?> map -> Collections.unmodifiableMap(map);
            case Set<?> set -> Collections.unmodifiableSet(set);
            default -> Collections.unmodifiableList((List<?>) container);
        };
    }

    /// Each wrapper's class is named after the method that makes it. One that only checks types is left out.
    static Object wrappedAs(Object wrapper, Object container) {
        String name = wrapper.getClass().getSimpleName().replace("RandomAccess", "");
        for (Method method : Collections.class.getMethods()) {
            if (method.getName().equalsIgnoreCase(name) && method.getParameterCount() == 1) {
                try {
                    return requireNonNull(method.invoke(null, container));
                } catch (ReflectiveOperationException e) {
                    throw new IllegalArgumentException(e);
                }
            }
        }
        return container;
    }
}
