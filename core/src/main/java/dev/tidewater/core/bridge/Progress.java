package dev.tidewater.core.bridge;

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
/// @param heardMs when its latest record had come
/// @param skip the latest offsets that it found removed
/// @param skippedMs when it found that
/// @param earlier what it had found removed before that
/// @param recopy null unless it is copying its topic again
public record Progress(
        Map<Integer, Long> offsets,
        long timeMs,
        long heardMs,
        @Nullable Skip skip,
        long skippedMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Missed> earlier,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Recopy recopy) {
    public static final Progress NONE = new Progress(Map.of(), 0, 0);

    public Progress(Map<Integer, Long> offsets, long timeMs, long heardMs) {
        this(offsets, timeMs, heardMs, null, 0, null, null);
    }

    public static Progress skipped(Skip skip, long presentMs) {
        return new Progress(Map.of(), 0, 0, skip, presentMs, null, null);
    }

    /// All that it has found removed.
    public List<Missed> missed() {
        return Stream.concat(
                        Stream.ofNullable(earlier).flatMap(List::stream),
                        Stream.ofNullable(skip).map(latest -> new Missed(latest, skippedMs)))
                .toList();
    }

    /// The same after a partition has gone back to an offset.
    public Progress noFurtherThan(int partition, long offset) {
        Recopy left = recopy == null
                ? null
                : new Recopy(cut(recopy.offsets(), partition, offset), recopy.timeMs(), recopy.passedMs());
        return new Progress(cut(offsets, partition, offset), timeMs, heardMs, skip, skippedMs, earlier, left);
    }

    private static Map<Integer, Long> cut(Map<Integer, Long> offsets, int partition, long offset) {
        Map<Integer, Long> left = new TreeMap<>(offsets);
        left.computeIfPresent(partition, (_, reached) -> Math.min(reached, offset));
        return left;
    }

    /// That of a bridge which is to copy its topic from the start.
    ///
    /// @param passedMs see [Recopy]
    public Progress startedOver(long passedMs) {
        Progress reached = recopy == null ? this : new Progress(recopy.offsets(), recopy.timeMs(), 0).plus(this);
        return new Progress(Map.of(), 0, 0, null, 0, null, new Recopy(reached.offsets(), reached.timeMs(), passedMs));
    }

    /// While it copies again, offsets count only if they name the same [Recopy]. Others may cover lost copies.
    public Progress plus(Progress other) {
        if (recopy != null && !other.offsets.isEmpty() && !recopy.equals(other.recopy)) {
            return this;
        }
        Map<Integer, Long> furthest = new TreeMap<>(offsets);
        other.offsets.forEach((partition, offset) -> furthest.merge(partition, offset, Math::max));
        long latestMs = Math.max(timeMs, other.timeMs);
        List<Missed> all = Missed.union(missed(), other.missed());
        return new Progress(
                furthest,
                latestMs,
                Math.max(heardMs, other.heardMs),
                all.isEmpty() ? null : all.getLast().skip(),
                Math.max(skippedMs, other.skippedMs),
                all.size() < 2 ? null : all.subList(0, all.size() - 1),
                recopy == null || recopy.isOverAt(furthest, latestMs) ? null : recopy);
    }
}
