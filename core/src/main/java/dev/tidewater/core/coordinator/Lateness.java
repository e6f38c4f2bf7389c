package dev.tidewater.core.coordinator;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/// Silences that have lately ended with the worker heard again. When several workers have had one, the cluster is
/// starved rather than failing, and each eviction would add a takeover to the load that caused it.
final class Lateness {
    /// Fewer workers than this may just have troubles of their own.
    private static final int SEVERAL = 3;

    private static final long MEMORY_MS = 30_000;
    private static final int MOST_STRETCH = 6;

    private record Silence(long lengthMs, long endMs) {}

    private final long usualMs;
    /// Each worker's longest.
    private final Map<String, Silence> silences = new HashMap<>();

    Lateness(long usualMs) {
        this.usualMs = usualMs;
    }

    void onHeard(String worker, long afterMs, long nowMs) {
        if (afterMs > usualMs / 2) {
            silences.merge(
                    worker,
                    new Silence(afterMs, nowMs),
                    (old, latest) -> old.lengthMs > afterMs && nowMs - old.endMs < MEMORY_MS / 2 ? old : latest);
        }
    }

    /// For how long a writer may be unheard now: twice what several workers have come back from, within bounds.
    long limitMs(long nowMs) {
        silences.values().removeIf(silence -> nowMs - silence.endMs > MEMORY_MS);
        long sharedMs = silences.values().stream()
                .map(Silence::lengthMs)
                .sorted(Comparator.reverseOrder())
                .skip(SEVERAL - 1)
                .findFirst()
                .orElse(0L);
        return Math.clamp(2 * sharedMs, usualMs, MOST_STRETCH * usualMs);
    }
}
