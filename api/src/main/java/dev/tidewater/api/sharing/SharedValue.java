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
/// It reaches as far as a [Survey] does.
@SuppressWarnings("IdentityHashMapUsage") // All of its maps are such.
public final class SharedValue<T> {
    /// An object whose parts before `next` have been remade.
    private static final class Remaking {
        final Noted noted;
        final @Nullable Object shell;
        final @Nullable Object[] parts;
        int next;

        Remaking(Noted noted, Map<Object, Object> made) throws ReflectiveOperationException {
            this.noted = noted;
            shell = noted.anatomy.shellFor(noted.object);
            parts = noted.parts.clone();
            if (shell != null) {
                made.put(noted.object, shell);
            }
        }

        Object finish(Map<Object, Object> made) throws ReflectiveOperationException {
            // One with no shell has been made meanwhile if its parts lead back to it.
            if (shell != null || !made.containsKey(noted.object)) {
                made.put(noted.object, noted.anatomy.finish(shell == null ? noted.object : shell, parts));
            }
            return requireNonNull(made.get(noted.object));
        }
    }

    /// An object with no shell is begun again if its parts lead back to it, for ever if none on the way has a shell.
    private static final int MOST_REPEATS = 200_000;

    private final T value;
    private final List<Noted> all;

    /// Make it before the first reader gets the value.
    public SharedValue(T value) {
        this.value = value;
        all = Survey.of(value);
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
        Trials.ofThisThread().onChangeIn(all);
        try {
            return (T) remake(withHolders(changed));
        } catch (ReflectiveOperationException | RuntimeException e) {
            throw new IllegalArgumentException(
                    "a function changed a %s that has other readers, and it cannot be remade for them: change a copy"
                            .formatted(changed.getFirst().object.getClass().getName()),
                    e);
        }
    }

    private Map<Object, Noted> withHolders(Deque<Noted> changed) {
        Map<Object, List<Noted>> holders = new IdentityHashMap<>();
        all.forEach(noted -> holders.put(noted.object, new ArrayList<>(1)));
        for (Noted holder : all) {
            for (Object part : holder.parts) {
                List<Noted> ofPart = holders.get(part);
                if (ofPart != null) {
                    ofPart.add(holder);
                }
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

    /// It keeps its own stack, since a value may be a long chain.
    private Object remake(Map<Object, Noted> stale) throws ReflectiveOperationException {
        Map<Object, Object> made = new IdentityHashMap<>();
        Deque<Remaking> path = new ArrayDeque<>();
        path.push(new Remaking(all.getFirst(), made));
        while (true) {
            Remaking top = path.element();
            if (top.next < top.parts.length) {
                Object part = top.parts[top.next];
                Noted noted = stale.get(part);
                if (noted == null || made.containsKey(part)) {
                    top.parts[top.next++] = made.getOrDefault(part, part);
                } else if (path.size() > (long) stale.size() + MOST_REPEATS) {
                    throw new InstantiationException("its objects form a circle, and each needs the next to be made");
                } else {
                    path.push(new Remaking(noted, made));
                }
            } else {
                Object finished = path.pop().finish(made);
                if (path.isEmpty()) {
                    return finished;
                }
            }
        }
    }
}
