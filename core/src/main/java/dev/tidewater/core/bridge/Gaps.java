package dev.tidewater.core.bridge;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/// What a bridge knows of the [Gap]s in its topic. Any two add up. Each list has the latest one of each kind in each
/// partition.
///
/// @param found those at which it has had to wait
/// @param accepted those that the operator lets it pass
/// @param levelMs it has read all that the topic held at this time, or 0 if that is not known
public record Gaps(List<Gap> found, List<Gap> accepted, long levelMs) {
    public static final Gaps NONE = new Gaps(List.of(), List.of(), 0);

    /// An accepted gap may grow until the bridge is past it.
    public boolean accepts(Gap gap) {
        return accepted.stream().anyMatch(each -> Gap.BY_PLACE.compare(each, gap) == 0 && gap.from() < each.to());
    }

    Gaps plus(Gaps other) {
        return new Gaps(latest(found, other.found), latest(accepted, other.accepted), Math.max(levelMs, other.levelMs));
    }

    /// The same once a partition's offsets may name other records.
    Gaps without(int partition) {
        UnaryOperator<List<Gap>> others =
                all -> all.stream().filter(gap -> gap.partition() != partition).toList();
        return new Gaps(others.apply(found), others.apply(accepted), levelMs);
    }

    private static List<Gap> latest(List<Gap> some, List<Gap> others) {
        Map<Gap, Gap> latest = new TreeMap<>(Gap.BY_PLACE);
        Stream.concat(some.stream(), others.stream())
                .sorted(Comparator.comparingLong(Gap::to).thenComparingLong(Gap::from))
                .forEach(gap -> latest.put(gap, gap));
        return List.copyOf(latest.values());
    }
}
