package dev.tidewater.core.worker;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.worker.lane.LaneWorker;
import dev.tidewater.core.worker.output.AckBarrier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The end of a writer. It does no work once this has begun, and the first reason given is the one that counts.
final class Retirement {
    private static final long SELF_EVICTION_MS = 2_000;

    private final Clock clock;
    private @Nullable String reason;
    private List<AckBarrier> evictions = List.of();
    private long deadlineMs;

    Retirement(Clock clock) {
        this.clock = clock;
    }

    /// Ends a writer that has been evicted.
    void begin(String why) {
        begin(why, List.of());
    }

    /// Ends a writer that cannot go on. It records its own eviction wherever it has bins, so that their takeover need
    /// not wait for a timeout.
    void resign(String why, List<LaneWorker> lanes) {
        begin(
                why,
                lanes.stream()
                        .filter(lane -> !lane.holdings().isEmpty())
                        .map(lane -> lane.evictSelf(why))
                        .toList());
    }

    private void begin(String why, List<AckBarrier> awaited) {
        if (reason == null) {
            reason = why;
            evictions = awaited;
            deadlineMs = clock.nowMs() + SELF_EVICTION_MS;
        }
    }

    boolean hasBegun() {
        return reason != null;
    }

    /// The reason, once the writer's own evictions are in the ledgers or have taken too long. Until then, null.
    @Nullable
    String finished() {
        boolean isOver =
                hasBegun() && (clock.nowMs() >= deadlineMs || evictions.stream().allMatch(AckBarrier::hasPassed));
        return isOver ? reason : null;
    }
}
