package dev.tidewater.internal.sharing;

import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.graph.Rules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A value that several readers get in turn, each as it was at first. Within a stage it has no codec, so this notes
/// what each of its objects holds, and remakes those that a reader has changed, and those that lead to them.
///
/// All other objects keep their identity, and none is written to: they may be constants that other threads use too.
@SuppressWarnings("IdentityHashMapUsage") // All of its maps are such.
final class SharedValue<T> implements Handout<T> {
    /// An object whose parts before `next` have been remade.
    private static final class Remaking {
        final Noted noted;
        final @Nullable Shell shell;
        final @Nullable Object[] parts;
        int next;

        Remaking(Noted noted, @Nullable Shell shell, Map<Object, Object> made) {
            this.noted = noted;
            this.shell = shell;
            parts = noted.parts.clone();
            if (shell != null) {
                made.put(noted.object, shell.outer());
            }
        }

        Object finish(Map<Object, Object> made, int rules) throws ReflectiveOperationException {
            // One with no shell has been made meanwhile if its parts lead back to it.
            if (shell != null) {
                noted.anatomy.finish(shell.inner(), parts);
                // It puts a key before those that it collides with, so a second filling undoes the first's reversal.
                if (rules >= Rules.SEVENTH && Anatomies.baseOf(shell.inner().getClass()) == Hashtable.class) {
                    noted.anatomy.finish(shell.inner(), noted.anatomy.partsOf(shell.inner()));
                }
            } else if (!made.containsKey(noted.object)) {
                made.put(noted.object, noted.anatomy.finish(noted.object, parts));
            }
            return requireNonNull(made.get(noted.object));
        }
    }

    /// An object with no shell is begun again if its parts lead back to it, for ever if none on the way has a shell.
    private static final int MOST_REPEATS = 200_000;

    private final T value;
    /// At least those of its objects that can change.
    private final List<Noted> watched;

    /// All of its objects, once they have been surveyed.
    private @Nullable List<Noted> surveyed;

    /// Under the fourth rules, the copy of a view was a collection of its own.
    private final boolean keepsViews;

    /// Before the sixth, a copy took no account of wrappers, of what comparators read, or of hashes within a circle.
    /// And reading an Avro text counted as changing it.
    private final boolean isExact;

    private final int rules;

    private SharedValue(T value, List<Noted> watched, @Nullable List<Noted> surveyed, int rules) {
        this.rules = rules;
        this.keepsViews = rules >= Rules.FIFTH;
        this.isExact = rules >= Rules.SIXTH;
        this.value = value;
        this.watched = watched;
        this.surveyed = surveyed;
    }

    /// Guards all of a value. A call that is being made again needs surveys, since only they find its constants.
    ///
    /// @throws IllegalArgumentException if a change to it could go unnoticed
    static <T> SharedValue<T> whole(T value, int rules) {
        List<Noted> snapshot = Trials.ofThisThread().isRepeating() ? null : Snapshot.of(value);
        if (snapshot != null) {
            return new SharedValue<>(value, snapshot, null, rules);
        }
        List<Noted> all = new Survey(value, List.of(), Natures::of).whole();
        all.forEach(noted -> noted.noteCapacity(rules));
        return new SharedValue<>(value, all, all, rules);
    }

    /// Guards what the fourth rules did: the objects that can be remade, as far as a survey reaches.
    static <T> SharedValue<T> inPart(T value) {
        List<Noted> all = new Survey(value, List.of(), object -> {
                    Anatomy anatomy = Anatomies.of(object.getClass());
                    return anatomy == null ? Nature.Plain.IMMUTABLE : new Nature.Mutable(anatomy);
                })
                .reached();
        return new SharedValue<>(value, all, all, Rules.FOURTH);
    }

    private List<Noted> all() {
        if (surveyed == null) {
            surveyed = new Survey(value, watched, Natures::of).whole();
        }
        return surveyed;
    }

    T value() {
        return value;
    }

    /// Those of its objects that readers have changed.
    List<Noted> changes() {
        for (int i = 0; i < watched.size(); i++) {
            if (watched.get(i).hasChanged(isExact)) {
                return inDoubt().filter(noted -> noted.hasChanged(isExact)).toList();
            }
        }
        return List.of();
    }

    /// Gives all of its objects. None may be remade in the end, unless another run shows that it is no constant.
    private Stream<Noted> inDoubt() {
        Trials.ofThisThread().doubt(all().stream().map(noted -> noted.object));
        return all().stream();
    }

    @Override
    public T next() {
        return withRemade(changes());
    }

    /// The value with new objects for all that could be changed.
    T copy() {
        return withRemade(inDoubt()
                .filter(noted -> Natures.of(noted.object) instanceof Nature.Mutable)
                .toList());
    }

    @SuppressWarnings("unchecked") // A stand-in has the interface of what it stands for.
    private T withRemade(List<Noted> objects) {
        if (objects.isEmpty()) {
            return value;
        }
        try {
            Map<Object, Views.View> views = keepsViews ? Views.among(all(), isExact) : new IdentityHashMap<>();
            Map<Object, Noted> stale = withHolders(objects, views);
            if (keepsViews) {
                Aliases.refuseToSeparate(all(), stale.keySet(), views.keySet());
            }
            return (T) remake(stale, views);
        } catch (ReflectiveOperationException | RuntimeException e) {
            throw new IllegalArgumentException(
                    "a function changed %s that has other readers, and it cannot be remade for them: change a copy"
                            .formatted(Survey.nameOf(objects.getFirst().object)),
                    e);
        }
    }

    private Map<Object, Noted> withHolders(List<Noted> changed, Map<Object, Views.View> views) {
        List<Noted> all = all();
        Map<Object, List<Noted>> holders = new IdentityHashMap<>();
        all.forEach(noted -> holders.put(noted.object, new ArrayList<>(1)));
        for (Noted holder : all) {
            Views.View view = views.get(holder.object);
            List<Noted> ofBacking = view == null ? null : holders.get(view.backing());
            if (ofBacking != null) {
                ofBacking.add(holder);
            }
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
    private Object remake(Map<Object, Noted> stale, Map<Object, Views.View> views) throws ReflectiveOperationException {
        Map<Object, Object> made = new IdentityHashMap<>();
        Deque<Remaking> path = new ArrayDeque<>();
        List<Remaking> containers = new ArrayList<>();
        boolean mayHaveCircle = false;
        path.push(begin(all().getFirst(), stale, made));
        while (true) {
            Remaking top = path.element();
            if (top.next < top.parts.length) {
                Object part = top.parts[top.next];
                Views.View view = views.get(part);
                view = view != null && stale.containsKey(view.backing()) ? view : null;
                part = view == null ? part : view.backing();
                Noted noted = stale.get(part);
                if (noted == null || made.containsKey(part)) {
                    mayHaveCircle |= noted != null;
                    top.parts[top.next++] = view == null
                            ? made.getOrDefault(part, part)
                            : view.of().apply(requireNonNull(made.get(part)));
                } else if (path.size() > (long) stale.size() + MOST_REPEATS) {
                    throw new InstantiationException("its objects form a circle, and each needs the next to be made");
                } else {
                    path.push(begin(noted, stale, made));
                }
            } else {
                Object finished = path.pop().finish(made, rules);
                if (top.noted.anatomy instanceof Contents && !(finished instanceof List)) {
                    containers.add(top);
                }
                if (path.isEmpty()) {
                    // Within a circle, an element may have been hashed or compared before it was whole.
                    for (Remaking container : isExact && mayHaveCircle ? containers : List.<Remaking>of()) {
                        container.finish(made, rules);
                    }
                    return finished;
                }
            }
        }
    }

    private Remaking begin(Noted noted, Map<Object, Noted> stale, Map<Object, Object> made)
            throws ReflectiveOperationException {
        Shell shell = isExact ? Shell.exact(noted, rules) : Shell.bare(noted);
        if (isExact && shell != null && noted.anatomy instanceof Contents) {
            Comparators.refuseToSeparate(shell.inner(), stale.keySet());
        }
        return new Remaking(noted, shell, made);
    }
}
