package dev.tidewater.core.progress;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// How far a bridge's lane has come. It is true whoever says it, and so any two add up.
///
/// @param offsets for each merged partition, an offset before which all copies are acknowledged
/// @param timeMs the time that it had reached there
/// @param heardMs up to when it had watched the topic
/// @param skip the latest offsets that it found removed
/// @param skippedMs when it found that
/// @param earlier what it had found removed before that
/// @param late all that were late up to there, or null if none was
/// @param waitingMs for each partition that brokers stamp, the time of its last copy, if that is after `timeMs`
/// @param fenced whether a `FerryFence` stands in all of its home lanes
/// @param gaps null if nothing is known of any
/// @param arrivals null if the ferry has yet to look at the `ArrivalLog`
public record Progress(
        Map<Integer, Long> offsets,
        long timeMs,
        long heardMs,
        @Nullable Skip skip,
        long skippedMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Missed> earlier,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LateRecords late,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, Long> waitingMs,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean fenced,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Gaps gaps,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ArrivalPlace arrivals) {
    public static final Progress NONE = new Progress(Map.of(), 0, 0);

    public Progress {
        waitingMs = waitingMs == null || waitingMs.isEmpty() ? null : waitingMs;
        gaps = Gaps.NONE.equals(gaps) ? null : gaps;
    }

    public Progress(Map<Integer, Long> offsets, long timeMs, long heardMs) {
        this(offsets, timeMs, heardMs, null, 0, null, null, null, false, null, null);
    }

    public static Progress skipped(Skip skip, long presentMs) {
        return new Progress(Map.of(), 0, 0, skip, presentMs, null, null, null, false, null, null);
    }

    /// The operator's consent.
    public static Progress accepting(List<Gap> accepted) {
        return new Progress(
                Map.of(), 0, 0, null, 0, null, null, null, false, new Gaps(List.of(), accepted, 0, 0), null);
    }

    public Gaps knownGaps() {
        return requireNonNullElse(gaps, Gaps.NONE);
    }

    /// Those at which the bridge waits. An owner that had been replaced may have found others.
    public Stream<Gap> openGaps() {
        return knownGaps().found().stream()
                .filter(gap -> !knownGaps().accepts(gap) && offsets.getOrDefault(gap.partition(), 0L) < gap.to());
    }

    /// All that it has found removed.
    public List<Missed> missed() {
        return Stream.concat(
                        Stream.ofNullable(earlier).flatMap(List::stream),
                        Stream.ofNullable(skip).map(latest -> new Missed(latest, skippedMs)))
                .toList();
    }

    public LateRecords lateRecords() {
        return requireNonNullElse(late, LateRecords.NONE);
    }

    public Map<Integer, Long> waiting() {
        return requireNonNullElse(waitingMs, Map.of());
    }

    /// The same after a partition has gone back to an offset.
    public Progress noFurtherThan(int partition, long offset) {
        Map<Integer, Long> left = new TreeMap<>(offsets);
        left.computeIfPresent(partition, (_, reached) -> Math.min(reached, offset));
        return new Progress(
                left,
                timeMs,
                heardMs,
                skip,
                skippedMs,
                earlier,
                late,
                waitingMs,
                fenced,
                knownGaps().noFurtherThan(partition, offset),
                arrivals);
    }

    /// Goes back to earlier progress. The rollback that asks for this shuts out old ferries too.
    /// What it has read since may be gone, and that needs no second consent.
    public Progress backTo(Progress then) {
        Gaps read = new Gaps(
                        List.of(),
                        List.of(),
                        0,
                        0,
                        knownGaps().readTo(),
                        knownGaps().salvage())
                .plus(new Gaps(List.of(), List.of(), 0, 0, offsets, null));
        return then.plus(new Progress(Map.of(), 0, 0, null, 0, null, null, null, fenced, read, null));
    }

    /// The same once a rollback has made its later copies stale. It fills in [Salvage#from].
    public Progress with(Salvage stale) {
        Salvage next = new Salvage(stale.rollback(), offsets, stale.copies(), stale.ends(), stale.doubts());
        Salvage last = knownGaps().salvage();
        Gaps known = knownGaps().with(last == null ? next : next.after(last, !last.isPassedBy(offsets)));
        return new Progress(
                offsets, timeMs, heardMs, skip, skippedMs, earlier, late, waitingMs, fenced, known, arrivals);
    }

    public Progress plus(Progress other) {
        Map<Integer, Long> furthest = new TreeMap<>(offsets);
        other.offsets.forEach((partition, offset) -> furthest.merge(partition, offset, Math::max));
        Map<Integer, Long> latestMs = new TreeMap<>(waiting());
        other.waiting().forEach((partition, copyMs) -> latestMs.merge(partition, copyMs, Math::max));
        latestMs.values().removeIf(copyMs -> copyMs <= Math.max(timeMs, other.timeMs));
        List<Missed> all = Missed.union(missed(), other.missed());
        return new Progress(
                furthest,
                Math.max(timeMs, other.timeMs),
                Math.max(heardMs, other.heardMs),
                all.isEmpty() ? null : all.getLast().skip(),
                Math.max(skippedMs, other.skippedMs),
                all.size() < 2 ? null : all.subList(0, all.size() - 1),
                other.lateRecords().count() > lateRecords().count() ? other.late : late,
                latestMs,
                fenced || other.fenced,
                knownGaps().plus(other.knownGaps()),
                ArrivalPlace.later(arrivals, other.arrivals));
    }
}
