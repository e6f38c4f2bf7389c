package dev.tidewater.api.sharing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Notes the objects that a value leads to, but for [Constants], in bounded time and memory.
///
/// A table is not known to be constant when it is first met, and may use up the bounds. So the survey takes narrow
/// paths first, which leaves for last what is one of very many.
final class Survey {
    private static final int MOST_OBJECTS = 200_000;
    private static final int MOST_PARTS = 1_000_000;

    /// A survey of fewer parts is cheap enough to make each time.
    private static final int MANY_PARTS = 1_000;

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
    private long parts;

    private Survey() {}

    static List<Noted> of(@Nullable Object value) {
        Survey survey = new Survey();
        survey.find(value, 0);
        while (!survey.waiting.isEmpty()) {
            survey.note(survey.waiting.remove());
        }
        if (survey.parts >= MANY_PARTS) {
            survey.reportSightings();
        }
        return survey.all;
    }

    private void find(@Nullable Object object, double breadth) {
        Anatomy anatomy = object == null ? null : Anatomies.of(object.getClass());
        if (object != null
                && anatomy != null
                && met.size() < MOST_OBJECTS
                && !trials.isConstant(object)
                && !Constants.include(object)
                && met.add(object)) {
            try {
                long size = anatomy.sizeOf(object);
                waiting.add(new Found(object, anatomy, size, breadth + Long.SIZE - Long.numberOfLeadingZeros(size)));
            } catch (RuntimeException _) {
                // Such as a view of a list that has been added to, which no reader can use.
            }
        }
    }

    private void note(Found found) {
        if (parts + found.size > MOST_PARTS) {
            return;
        }
        Noted noted;
        try {
            noted = new Noted(found.object, found.anatomy);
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
