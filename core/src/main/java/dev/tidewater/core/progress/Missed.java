package dev.tidewater.core.progress;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.tidewater.core.log.Partition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/// Offsets that a bridge has found removed, and when it did.
public record Missed(Skip skip, long foundMs) {
    /// For how long status tells of them.
    private static final long NOTICE_MS = TimeUnit.DAYS.toMillis(1);

    /// Beyond so many in a partition, the first ranges are joined into one that covers them.
    private static final int MOST_RANGES = 8;

    /// Covers every offset of either that is still to be told of. The latest comes last.
    static List<Missed> union(List<Missed> some, List<Missed> others) {
        List<Missed> all = Stream.concat(some.stream(), others.stream()).toList();
        return byPartition(all, latestMs(all)).stream()
                .flatMap(ranges -> joined(ranges).stream())
                .sorted(comparingLong(Missed::foundMs))
                .toList();
    }

    /// One line for each partition.
    public static Stream<String> notices(List<Missed> all, IntFunction<Partition> partitions, long presentMs) {
        return byPartition(all, presentMs).stream()
                .map(ranges ->
                        "at %s, offsets %s of %s had been removed, perhaps before they were copied; the job went on from the next"
                                .formatted(
                                        Instant.ofEpochMilli(latestMs(ranges)),
                                        ranges.stream()
                                                .map(each -> each.skip.from() + " to " + (each.skip.to() - 1))
                                                .collect(joining(" and ")),
                                        partitions.apply(ranges.getFirst().skip.partition())));
    }

    private static long latestMs(List<Missed> all) {
        return all.stream().mapToLong(Missed::foundMs).max().orElse(0);
    }

    private static Collection<List<Missed>> byPartition(List<Missed> all, long presentMs) {
        return all.stream()
                .filter(each -> presentMs - each.foundMs <= NOTICE_MS)
                .sorted(comparingLong(each -> each.skip.from()))
                .collect(groupingBy(each -> each.skip.partition(), TreeMap::new, toList()))
                .values();
    }

    private static List<Missed> joined(List<Missed> ranges) {
        List<Missed> joined = new ArrayList<>();
        for (Missed next : ranges) {
            boolean touches = !joined.isEmpty()
                    && next.skip.from() <= joined.getLast().skip.to();
            joined.add(touches ? joined.removeLast().through(next) : next);
        }
        while (joined.size() > MOST_RANGES) {
            Missed first = joined.removeFirst();
            joined.set(0, first.through(joined.getFirst()));
        }
        return joined;
    }

    private Missed through(Missed next) {
        return new Missed(
                new Skip(skip.partition(), skip.from(), Math.max(skip.to(), next.skip.to())),
                Math.max(foundMs, next.foundMs));
    }
}
