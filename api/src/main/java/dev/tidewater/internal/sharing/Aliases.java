package dev.tidewater.internal.sharing;

import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/// The JDK does not say what a `subList`, a `headMap`, a map's entry or a buffer shows, so a copy of one stands alone.
/// That is right only if it shares its storage with no other object of the same value.
@SuppressWarnings({"ReferenceEquality", "ByteBufferBackingArray"})
final class Aliases {
    /// The hidden classes of the JDK that keep their contents to themselves.
    private static final List<String> SELF_CONTAINED = List.of(
            "java.util.ImmutableCollections$",
            "java.util.Collections$Empty",
            "java.util.Collections$Singleton",
            "java.util.Collections$CopiesList",
            "java.util.KeyValueHolder",
            "java.util.RegularEnumSet",
            "java.util.JumboEnumSet",
            "java.util.AbstractMap$Simple",
            "jdk.internal.util.NullableKeyValueHolder");

    private Aliases() {}

    /// @param stale the objects that are to be remade
    /// @param traced the views that are known to show another of the value's objects
    static void refuseToSeparate(List<Noted> all, Set<Object> stale, Set<Object> traced) throws InstantiationException {
        for (Noted view : all) {
            if (traced.contains(view.object) || !isView(view.object)) {
                continue;
            }
            for (Noted other : all) {
                if (other != view
                        && !traced.contains(other.object)
                        && (stale.contains(view.object) || stale.contains(other.object))
                        && mayShow(view, other)) {
                    throw new InstantiationException("%s may be a view of %s"
                            .formatted(Survey.nameOf(view.object), Survey.nameOf(other.object)));
                }
            }
        }
    }

    private static boolean isView(Object object) {
        Class<?> type = object.getClass();
        if (Views.isWrapper(object)) {
            Object inner = Views.wrappedBy(object);
            return isView(inner) || inner.getClass().getName().startsWith("java.util.EnumSet$");
        }
        boolean holdsOthers = object instanceof Collection || object instanceof Map || object instanceof Map.Entry;
        boolean isHidden = !Modifier.isPublic(type.getModifiers()) || type.getEnclosingClass() != null;
        return object instanceof ByteBuffer
                || object instanceof ConcurrentSkipListSet
                || (holdsOthers
                        && isHidden
                        && Anatomies.isOfJdk(type)
                        && !Views.isOfArray(object)
                        && SELF_CONTAINED.stream().noneMatch(type.getName()::startsWith));
    }

    private static boolean mayShow(Noted view, Noted other) {
        Object shown = other.object;
        return switch (view.object) {
            case ByteBuffer bytes
            when shown instanceof ByteBuffer buffer ->
                !bytes.hasArray() || !buffer.hasArray() || bytes.array() == buffer.array();
            case ByteBuffer bytes -> shown instanceof byte[] && (!bytes.hasArray() || bytes.array() == shown);
            case Map.Entry<?, ?> _ -> shown instanceof Map && partsIn(view, other) == view.parts.length;
            case List<?> _
            when shown instanceof List && isView(shown) -> partsIn(view, other) >= Math.min(1, view.parts.length);
            case List<?> _, Queue<?> _ ->
                (shown instanceof List || shown instanceof Queue || shown instanceof Object[])
                        && partsIn(view, other) == view.parts.length;
            default -> shown instanceof Map || (shown instanceof Collection && !(shown instanceof List));
        };
    }

    private static long partsIn(Noted view, Noted other) {
        Set<@Nullable Object> held = Collections.newSetFromMap(new IdentityHashMap<>());
        Collections.addAll(held, other.parts);
        return Arrays.stream(view.parts).filter(held::contains).count();
    }
}
