package dev.tidewater.api.sharing;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A value that several readers get in turn, each as it was at first. Within a stage it has no codec, so this notes
/// what each of its objects holds, and remakes those that a reader has changed, and those that lead to them.
///
/// All other objects keep their identity, and none is written to: they may be constants that other threads use too.
/// The time for each reader grows with all that the value leads to.
@SuppressWarnings("IdentityHashMapUsage") // All of its maps are such.
public final class SharedValue<T> {
    private static final class Noted {
        final Object object;
        final Anatomy anatomy;
        final @Nullable Object[] parts;

        Noted(Object object, Anatomy anatomy, @Nullable Object[] parts) {
            this.object = object;
            this.anatomy = anatomy;
            this.parts = parts;
        }

        boolean hasChanged() {
            try {
                return anatomy.hasChanged(object, parts);
            } catch (RuntimeException _) {
                return true; // Such as a view of a list that has been added to.
            }
        }
    }

    private final T value;
    private final List<Noted> all = new ArrayList<>();
    private final Map<Object, Noted> byObject = new IdentityHashMap<>(4);

    /// Make it before the first reader gets the value.
    public SharedValue(T value) {
        this.value = value;
        note(value);
        for (int next = 0; next < all.size(); next++) {
            for (Object part : all.get(next).parts) {
                note(part);
            }
        }
    }

    private void note(@Nullable Object object) {
        Anatomy anatomy = object == null ? null : Anatomies.of(object.getClass());
        if (object != null && anatomy != null && !byObject.containsKey(object)) {
            @Nullable Object[] parts = partsOf(object, anatomy);
            if (parts != null) {
                Noted noted = new Noted(object, anatomy, parts);
                all.add(noted);
                byObject.put(object, noted);
            }
        }
    }

    /// Null for a cache of the job's that another thread is changing just now. That is no reason to reject an input.
    private static @Nullable Object @Nullable [] partsOf(Object object, Anatomy anatomy) {
        try {
            return anatomy.partsOf(object);
        } catch (RuntimeException _) {
            return null;
        }
    }

    /// The value for the next reader.
    ///
    /// @throws IllegalArgumentException if it has been changed, and cannot be remade
    @SuppressWarnings("unchecked") // A stand-in has the interface of what it stands for.
    public T asItWas() {
        Deque<Noted> changed = new ArrayDeque<>(0);
        for (Noted noted : all) {
            if (noted.hasChanged()) {
                changed.add(noted);
            }
        }
        if (changed.isEmpty()) {
            return value;
        }
        try {
            return (T) requireNonNull(remake(value, withHolders(changed), new IdentityHashMap<>()));
        } catch (ReflectiveOperationException | RuntimeException e) {
            throw new IllegalArgumentException(
                    "a function changed a %s that has other readers, and it cannot be remade for them: change a copy"
                            .formatted(changed.getFirst().object.getClass().getName()),
                    e);
        }
    }

    private Map<Object, Noted> withHolders(Deque<Noted> changed) {
        Map<Object, List<Noted>> holders = new IdentityHashMap<>();
        for (Noted holder : all) {
            for (Object part : holder.parts) {
                holders.computeIfAbsent(part, _ -> new ArrayList<>()).add(holder);
            }
        }
        Map<Object, Noted> stale = new IdentityHashMap<>();
        for (Deque<Noted> left = new ArrayDeque<>(changed); !left.isEmpty(); ) {
            Noted next = left.remove();
            if (stale.put(next.object, next) == null) {
                left.addAll(holders.getOrDefault(next.object, List.of()));
            }
        }
        return stale;
    }

    private static @Nullable Object remake(@Nullable Object object, Map<Object, Noted> stale, Map<Object, Object> made)
            throws ReflectiveOperationException {
        Noted noted = stale.get(object);
        if (noted == null || made.containsKey(object)) {
            return made.getOrDefault(object, object);
        }
        Object shell = noted.anatomy.shellFor(noted.object);
        if (shell != null) {
            made.put(noted.object, shell);
        }
        @Nullable Object[] parts = noted.parts.clone();
        for (int i = 0; i < parts.length; i++) {
            parts[i] = remake(parts[i], stale, made);
        }
        // One with no shell has been made meanwhile if its parts lead back to it.
        if (shell != null || !made.containsKey(object)) {
            made.put(noted.object, noted.anatomy.finish(shell == null ? noted.object : shell, parts));
        }
        return made.get(object);
    }
}
