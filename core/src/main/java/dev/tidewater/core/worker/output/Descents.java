package dev.tidewater.core.worker.output;

import dev.tidewater.core.log.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The places in a sink at which a key's ordinals may go back, because an earlier replay has sent output again.
final class Descents {
    /// All further keys of a bin count as one, which can only cause more repeats.
    private static final int MOST_KEYS = 1 << 16;

    private record Key(int bin, @Nullable Integer hash) {}

    private record Descent(long offset, long ordinal) {}

    private static final class Course {
        final List<Descent> descents = new ArrayList<>(1);
        long lastOrdinal = Long.MAX_VALUE;
    }

    /// By bin.
    private final Map<Integer, Long> highestOrdinals = new HashMap<>();
    /// A key has one from its first record on that lies behind a higher ordinal of its bin.
    private final Map<Key, Course> courses = new HashMap<>();

    /// Takes the records in the order of their offsets.
    void note(int bin, Slice key, long offset, long ordinal) {
        boolean isLate = highestOrdinals.merge(bin, ordinal, Math::max) > ordinal;
        Course course = isLate ? courses.computeIfAbsent(keyOf(bin, key), _ -> new Course()) : find(bin, key);
        if (course != null) {
            if (ordinal < course.lastOrdinal) {
                course.descents.add(new Descent(offset, ordinal));
            }
            course.lastOrdinal = ordinal;
        }
    }

    /// Whether a record has a lower ordinal of its key behind it.
    boolean isOvertaken(int bin, Slice key, long offset, long ordinal) {
        Course course = find(bin, key);
        return course != null
                && course.descents.stream().anyMatch(each -> each.offset() > offset && each.ordinal() < ordinal);
    }

    private @Nullable Course find(int bin, Slice key) {
        return courses.isEmpty() ? null : courses.get(keyOf(bin, key));
    }

    private Key keyOf(int bin, Slice key) {
        Key own = new Key(bin, KeyFilter.hashOf(key));
        return courses.size() < MOST_KEYS || courses.containsKey(own) ? own : new Key(bin, null);
    }
}
