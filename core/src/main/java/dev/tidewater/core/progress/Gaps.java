package dev.tidewater.core.progress;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What a bridge knows of the [Gap]s in its topic. Any two add up. Each list has the latest one of each kind in each
/// partition.
///
/// @param found those at which it has had to wait
/// @param accepted those that the operator lets it pass
/// @param levelMs it has read all that the topic held at this time, or 0 if that is not known
/// @param tombstoneMs see `TombstoneLife.knownMs`
/// @param readTo for each partition, how far it had read before an accepted loss made it begin again
/// @param salvage null unless a loss has done that
public record Gaps(
        List<Gap> found,
        List<Gap> accepted,
        long levelMs,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long tombstoneMs,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, Long> readTo,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Salvage salvage) {
    public static final Gaps NONE = new Gaps(List.of(), List.of(), 0, 0);

    private static final Comparator<Gaps> LATER_KNOWLEDGE =
            Comparator.comparingLong(Gaps::levelMs).thenComparingLong(Gaps::tombstoneMs);

    public Gaps(List<Gap> found, List<Gap> accepted, long levelMs, long tombstoneMs) {
        this(found, accepted, levelMs, tombstoneMs, Map.of(), null);
    }

    /// An accepted gap may grow until the bridge is past it.
    public boolean accepts(Gap gap) {
        return accepted.stream().anyMatch(each -> Gap.BY_PLACE.compare(each, gap) == 0 && gap.from() < each.to());
    }

    Gaps plus(Gaps other) {
        Map<Integer, Long> furthest = new TreeMap<>(readTo);
        other.readTo.forEach((partition, offset) -> furthest.merge(partition, offset, Math::max));
        return new Gaps(
                latest(found, other.found),
                latest(accepted, other.accepted),
                Math.max(levelMs, other.levelMs),
                Collections.max(List.of(this, other), LATER_KNOWLEDGE).tombstoneMs,
                furthest,
                salvage == null || (other.salvage != null && other.salvage.rollback() > salvage.rollback())
                        ? other.salvage
                        : salvage);
    }

    /// What it had read beyond a doubt may have been other records, and so excuses no gap.
    Gaps with(Salvage next) {
        Map<Integer, Long> left = new TreeMap<>(readTo);
        next.doubts().stream()
                .filter(doubt -> doubt.rollback() == next.rollback())
                .forEach(doubt ->
                        left.computeIfPresent(doubt.partition(), (_, reached) -> Math.min(reached, doubt.from())));
        return new Gaps(found, accepted, levelMs, tombstoneMs, left, next);
    }

    /// The same after a partition has gone back to an offset.
    Gaps noFurtherThan(int partition, long offset) {
        Map<Integer, Long> left = new TreeMap<>(readTo);
        left.computeIfPresent(partition, (_, reached) -> Math.min(reached, offset));
        UnaryOperator<List<Gap>> others =
                all -> all.stream().filter(gap -> gap.partition() != partition).toList();
        return new Gaps(others.apply(found), others.apply(accepted), levelMs, tombstoneMs, left, salvage);
    }

    private static List<Gap> latest(List<Gap> some, List<Gap> others) {
        Map<Gap, Gap> latest = new TreeMap<>(Gap.BY_PLACE);
        Stream.concat(some.stream(), others.stream())
                .sorted(Comparator.comparingLong(Gap::to).thenComparingLong(Gap::from))
                .forEach(gap -> latest.put(gap, gap));
        return List.copyOf(latest.values());
    }
}
