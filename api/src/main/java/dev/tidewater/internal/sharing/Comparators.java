package dev.tidewater.internal.sharing;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.lang.invoke.SerializedLambda;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The copy of a sorted collection has the original's comparator. That is right only if the comparator reads nothing
/// which is copied too.
final class Comparators {
    private Comparators() {}

    /// @param stale the objects that are being remade
    static void refuseToSeparate(Object container, Set<Object> stale) throws InstantiationException {
        Set<Object> met = Collections.newSetFromMap(new IdentityHashMap<>(4));
        List<@Nullable Object> left = new ArrayList<>();
        left.add(comparatorOf(container));
        while (!left.isEmpty()) {
            Object next = left.removeLast();
            if (next != null && stale.contains(next)) {
                throw new InstantiationException("a comparator reads " + Survey.nameOf(next) + " of the same value");
            }
            if (next != null && met.add(next) && !Constants.include(next)) {
                left.addAll(heldBy(next));
            }
        }
    }

    private static @Nullable Comparator<?> comparatorOf(Object container) {
        return switch (container) {
            case SortedMap<?, ?> map -> map.comparator();
            case SortedSet<?> set -> set.comparator();
            case PriorityQueue<?> heap -> heap.comparator();
            case PriorityBlockingQueue<?> heap -> heap.comparator();
            default -> null;
        };
    }

    private static List<@Nullable Object> heldBy(Object object) {
        List<@Nullable Object> held = new ArrayList<>();
        if (Natures.of(object) instanceof Nature.Open open) {
            Collections.addAll(held, open.anatomy().partsOf(object));
        } else if (object instanceof Comparator
                && object instanceof Serializable
                && Anatomies.isOfJdk(object.getClass())) {
            addSerialized(object, held);
        }
        return held;
    }

    /// The JDK's own comparators show their functions only to serialization.
    private static void addSerialized(Object comparator, List<@Nullable Object> held) {
        try (ObjectOutputStream out = new ObjectOutputStream(OutputStream.nullOutputStream()) {
            {
                enableReplaceObject(true);
            }

            @Override
            protected @Nullable Object replaceObject(Object next) {
                if (next instanceof SerializedLambda lambda) {
                    IntStream.range(0, lambda.getCapturedArgCount()).forEach(i -> held.add(lambda.getCapturedArg(i)));
                    return null;
                }
                held.add(next);
                return held.size() == 1 ? next : null;
            }
        }) {
            out.writeObject(comparator);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
