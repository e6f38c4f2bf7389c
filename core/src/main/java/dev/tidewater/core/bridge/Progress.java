package dev.tidewater.core.bridge;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// How far a bridge's lane has come. It is true whoever says it, and so any two add up.
///
/// @param offsets for each merged partition, an offset before which all copies are acknowledged
/// @param timeMs the time that it had reached there
/// @param heardMs when a record had last moved that time on
/// @param skip the latest offsets that it found removed
/// @param skippedMs when it found that
public record Progress(
        Map<Integer, Long> offsets,
        long timeMs,
        long heardMs,
        @Nullable Skip skip,
        long skippedMs) {
    public static final Progress NONE = new Progress(Map.of(), 0, 0, null, 0);

    public static Progress skipped(Skip skip, long presentMs) {
        return new Progress(Map.of(), 0, 0, skip, presentMs);
    }

    /// The same after a partition has gone back to an offset.
    public Progress noFurtherThan(int partition, long offset) {
        Map<Integer, Long> left = new TreeMap<>(offsets);
        left.computeIfPresent(partition, (_, reached) -> Math.min(reached, offset));
        return new Progress(left, timeMs, heardMs, skip, skippedMs);
    }

    public Progress plus(Progress other) {
        Map<Integer, Long> furthest = new TreeMap<>(offsets);
        other.offsets.forEach((partition, offset) -> furthest.merge(partition, offset, Math::max));
        return new Progress(
                furthest,
                Math.max(timeMs, other.timeMs),
                Math.max(heardMs, other.heardMs),
                other.skippedMs > skippedMs ? other.skip : skip,
                Math.max(skippedMs, other.skippedMs));
    }
}
