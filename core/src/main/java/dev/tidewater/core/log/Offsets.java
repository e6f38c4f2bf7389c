package dev.tidewater.core.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/// The offsets of a partition from one on, and before another.
public record Offsets(long from, long to) {
    /// Less than any record's. A lane that a resize has added begins with negative offsets.
    public static final long BEFORE_ALL = Long.MIN_VALUE / 2;

    public boolean contains(long offset) {
        return from <= offset && offset < to;
    }

    /// The same offsets as some ranges have, in as few ranges as can be, and in order.
    public static List<Offsets> union(Stream<Offsets> ranges) {
        List<Offsets> all = new ArrayList<>();
        for (Offsets next : ranges.filter(each -> each.count() > 0)
                .sorted(Comparator.comparingLong(Offsets::from))
                .toList()) {
            Offsets last = all.isEmpty() || all.getLast().to < next.from ? next : all.removeLast();
            all.add(new Offsets(last.from, Math.max(last.to, next.to)));
        }
        return List.copyOf(all);
    }

    public boolean isWithin(Offsets other) {
        return other.from <= from && to <= other.to;
    }

    public long count() {
        return Math.max(0, to - from);
    }
}
