package dev.tidewater.core.coordinator.load;

import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.message.WorkerMessage;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// When the leader first heard that some writer had read up to each of a lane's recent times.
final class LaneTimeline {
    /// Greater delays show as this one. A time that has been set back is forgotten as soon.
    static final long MEMORY_MS = 10_000;
    /// A reader that its broker serves promptly has news in each report, if the lane is busy.
    private static final long LONGEST_GAP_MS = 300;

    private static final long STEADY_MS = 1_000;

    private final NavigableMap<Long, Long> heardMs = new TreeMap<>();
    private long offset;
    private long grownMs = Member.NEVER;
    private long steadySinceMs;

    void add(WorkerMessage.Reached reached, long nowMs) {
        while (!heardMs.isEmpty() && nowMs - heardMs.firstEntry().getValue() > MEMORY_MS) {
            heardMs.pollFirstEntry();
        }
        if (heardMs.isEmpty() || reached.offset() > offset) {
            steadySinceMs = nowMs - grownMs > LONGEST_GAP_MS ? nowMs : steadySinceMs;
            grownMs = nowMs;
            offset = reached.offset();
        }
        if (heardMs.isEmpty() || reached.readMs() > heardMs.lastKey()) {
            heardMs.put(reached.readMs(), nowMs);
        }
    }

    /// For how long the lane is known to have been past a time.
    long delayMs(@Nullable Long reachedMs, long nowMs) {
        Map.Entry<Long, Long> next = reachedMs == null ? null : heardMs.higherEntry(reachedMs);
        return next == null ? 0 : nowMs - next.getValue();
    }

    /// About which time the lane has now, if that keeps pace with the clock.
    long presentMs(long nowMs) {
        return heardMs.lastKey() + nowMs - heardMs.lastEntry().getValue();
    }

    /// Whether records have lately reached some reader without a break, which clears the lane's broker.
    boolean isSteady(long nowMs) {
        return nowMs - grownMs <= LONGEST_GAP_MS && nowMs - steadySinceMs >= STEADY_MS;
    }
}
