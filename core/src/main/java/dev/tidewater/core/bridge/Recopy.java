package dev.tidewater.core.bridge;

import java.util.Map;

/// How far a bridge had come when it was sent back to the start of its topic, because copies were lost.
///
/// Records do not show how the clock had moved the time on between them. So all before `offsets` is copied first, and
/// the time then goes on from `timeMs`.
///
/// @param passedMs later stages take all before this time for repeats, so a late record beyond `offsets` gets no less
public record Recopy(Map<Integer, Long> offsets, long timeMs, long passedMs) {
    long offset(int partition) {
        return offsets.getOrDefault(partition, 0L);
    }

    boolean isOverAt(Map<Integer, Long> reached, long reachedMs) {
        return reachedMs >= Math.max(timeMs, passedMs)
                && offsets.keySet().stream().allMatch(each -> reached.getOrDefault(each, -1L) >= offset(each));
    }
}
