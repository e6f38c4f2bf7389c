package dev.tidewater.internal.sharing;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.fields.Wrappers;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Finds the JDK's views of a whole list, map or array, so that the copy of a view can show the copy of that.
final class Views {
    /// @param of gives what stands for the view, given what stands for its backing
    record View(Object backing, UnaryOperator<Object> of) {
        @Nullable
        View through(@Nullable View inner) {
            return inner == null ? null : new View(inner.backing, copy -> of.apply(inner.of.apply(copy)));
        }
    }

    private static final List<Function<Map<?, ?>, Object>> OF_MAPS = List.of(Map::keySet, Map::values, Map::entrySet);

    private Views() {}

    /// For each view among a value's objects, the innermost of those objects that it shows.
    ///
    /// @param keepsWrappers whether the copy of a wrapper is a wrapper too
    static IdentityHashMap<Object, View> among(List<Noted> all, boolean keepsWrappers) {
        Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
        all.forEach(noted -> objects.add(noted.object));
        IdentityHashMap<Object, View> direct = direct(all, keepsWrappers);
        IdentityHashMap<Object, View> views = new IdentityHashMap<>();
        direct.forEach((object, first) -> {
            for (View view = first; view != null; view = view.through(direct.get(view.backing()))) {
                if (objects.contains(view.backing())) {
                    views.put(object, view);
                }
            }
        });
        return views;
    }

    private static IdentityHashMap<Object, View> direct(List<Noted> all, boolean keepsWrappers) {
        IdentityHashMap<Object, View> views = new IdentityHashMap<>();
        for (Noted noted : all) {
            if (isOfArray(noted.object)) {
                views.put(noted.object, new View(wrappedBy(noted.object), array -> Arrays.asList((Object[]) array)));
            } else if (isWrapper(noted.object)) {
                views.put(
                        noted.object,
                        new View(
                                wrappedBy(noted.object),
                                copy -> keepsWrappers ? Shell.wrappedAs(noted.object, copy) : copy));
            }
            if (noted.object instanceof Map<?, ?> map && Anatomies.isOfJdk(map.getClass())) {
                OF_MAPS.forEach(of -> views.put(of.apply(map), new View(map, copy -> of.apply((Map<?, ?>) copy))));
            }
        }
        return views;
    }

    static boolean isOfArray(Object object) {
        return object.getClass().getName().equals("java.util.Arrays$ArrayList");
    }

    static boolean isWrapper(Object object) {
        String type = object.getClass().getName();
        return type.startsWith("java.util.Collections$")
                && Stream.of("Unmodifiable", "Synchronized", "Checked").anyMatch(type::contains)
                && object instanceof Serializable;
    }

    static Object wrappedBy(Object wrapper) {
        return requireNonNull(Wrappers.serializedAfter(wrapper));
    }
}
