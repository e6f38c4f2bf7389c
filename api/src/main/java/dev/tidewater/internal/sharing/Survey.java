package dev.tidewater.internal.sharing;

import static java.util.Objects.requireNonNullElseGet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Notes the objects that a value leads to, but for [Constants], in bounded time and memory.
///
/// A table is not known to be constant when it is first met, and may use up the bounds. So the survey takes narrow
/// paths first, which leaves for last what is one of very many.
final class Survey {
    private static final int MOST_OBJECTS = 200_000;
    private static final int MOST_PARTS = 1_000_000;

    /// A survey of fewer parts is cheap enough to make each time.
    static final int MANY_PARTS = 1_000;

    /// A constant is entered by one of the first objects, or else by a wide one.
    private static final int FIRST_OBJECTS = 1_000;

    private static final int WIDE_PARTS = 64;
    private static final Comparator<Found> NARROW_FIRST = Comparator.comparingDouble(Found::breadth);

    /// @param breadth grows with the product of the sizes on the way to it, and its own
    private record Found(Object object, Anatomy anatomy, long size, double breadth) {}

    private final Set<Object> met = Collections.newSetFromMap(new IdentityHashMap<>(4));
    private final Queue<Found> waiting = new PriorityQueue<>(4, NARROW_FIRST);
    private final List<Noted> all = new ArrayList<>();
    private final Trials trials = Trials.ofThisThread();
    private final List<Object> unreached = new ArrayList<>(0);
    private final IdentityHashMap<Object, Noted> earlier = new IdentityHashMap<>(0);
    private final Function<Object, Nature> natures;
    private long parts;

    /// @param snapshot what some of the objects held earlier, which stands for what they hold now
    Survey(@Nullable Object value, List<Noted> snapshot, Function<Object, Nature> natures) {
        this.natures = natures;
        snapshot.forEach(noted -> earlier.put(noted.object, noted));
        find(value, 0);
        while (!waiting.isEmpty()) {
            note(waiting.remove());
        }
        if (parts >= MANY_PARTS) {
            reportSightings();
        }
    }

    /// The value's own object is the first.
    List<Noted> reached() {
        return all;
    }

    /// The same, if it has left nothing out. What it has left out may yet prove to be a constant.
    List<Noted> whole() {
        if (unreached.isEmpty()) {
            return all;
        }
        unreached.stream().limit(FIRST_OBJECTS).forEach(Constants::sight);
        if (parts >= MANY_PARTS) {
            reportSightings(); // One of a table's entries may just have taken the table's place.
        }
        trials.doubt(Stream.concat(all.stream().map(noted -> noted.object), unreached.stream()));
        String what = unreached.stream().allMatch(object -> natures.apply(object) == Nature.Plain.OPAQUE)
                ? "holds " + nameOf(unreached.getFirst())
                : "has over " + MOST_OBJECTS + " objects that can change, or " + MOST_PARTS + " fields and elements";
        throw new IllegalArgumentException(
                "a value that several functions share " + what
                        + ", so they cannot be kept from seeing each other's changes: leave that out, or call unguarded() on its stream");
    }

    /// The name of a lambda's class differs between processes.
    static String nameOf(Object object) {
        return object.getClass().isHidden()
                ? "a lambda"
                : "a " + object.getClass().getName();
    }

    private void find(@Nullable Object object, double breadth) {
        Nature nature = object == null ? Nature.Plain.IMMUTABLE : natures.apply(object);
        if (object == null
                || nature == Nature.Plain.IMMUTABLE
                || trials.isConstant(object)
                || Constants.include(object)
                || met.contains(object)) {
            return;
        }
        if (met.size() == MOST_OBJECTS || !(nature instanceof Nature.Open open)) {
            unreached.add(object);
            return;
        }
        met.add(object);
        try {
            Noted noted = earlier.get(object);
            long size = noted != null ? noted.parts.length : open.anatomy().sizeOf(object);
            waiting.add(new Found(object, open.anatomy(), size, breadth + Long.SIZE - Long.numberOfLeadingZeros(size)));
        } catch (RuntimeException _) {
            // Such as a view of a list that has been added to, which no reader can use.
        }
    }

    private void note(Found found) {
        if (parts + found.size > MOST_PARTS) {
            unreached.add(found.object);
            return;
        }
        Noted noted;
        try {
            noted = requireNonNullElseGet(earlier.get(found.object), () -> new Noted(found.object, found.anatomy));
        } catch (RuntimeException _) {
            return; // A cache of the job's that another thread is changing. That is no reason to reject an input.
        }
        parts += found.size;
        all.add(noted);
        for (Object part : noted.parts) {
            find(part, found.breadth);
        }
    }

    /// The first come last, so that no other takes their places.
    private void reportSightings() {
        for (int i = all.size() - 1; i >= 0; i--) {
            Noted noted = all.get(i);
            if (i < FIRST_OBJECTS || noted.parts.length >= WIDE_PARTS || noted.anatomy instanceof Whole) {
                Constants.sight(noted.object);
            }
        }
    }
}
