package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/// Says when a worker that has come back from a restart or an eviction is to have its share of bins again. It first has
/// to stay for a while, and the more often it has come back lately, the longer.
public final class RejoinDelay {
    /// The first wait, in times the silence that gets a writer evicted.
    private static final int SILENCES = 10;
    private static final int MOST_QUADRUPLINGS = 3;
    /// After this long, a writer's few bins are somebody's choice and no longer a trace of its absence.
    private static final long LATELY_MS = 300_000;

    private final long firstWaitMs;
    private final Clock clock;
    /// When each writer's time comes again. It never does once the writer has had bins since.
    private final Map<Long, Long> retriesMs = new HashMap<>();

    public RejoinDelay(long silenceMs, Clock clock) {
        this.firstWaitMs = SILENCES * silenceMs;
        this.clock = clock;
    }

    /// The workers whose time has come. Each writer counts once, unless nothing came of that: no plan can be made
    /// at a moment when the bins' owners are late with their heartbeats.
    ///
    /// @param isSettled whether a plan has decided a writer's share since it came back, under whichever leader
    public SortedSet<String> takeDue(List<Member> takers, Predicate<Member> isSettled, Predicate<Member> isPassedOver) {
        SortedSet<String> due = new TreeSet<>();
        for (Member taker : takers) {
            Long retryMs = retriesMs.get(taker.id());
            if (taker.returns() > 0
                    && isDue(taker)
                    && (retryMs == null || (clock.nowMs() >= retryMs && isPassedOver.test(taker)))) {
                if (isSettled.test(taker)) {
                    retriesMs.put(taker.id(), Long.MAX_VALUE);
                } else {
                    retriesMs.put(taker.id(), clock.nowMs() + firstWaitMs);
                    due.add(taker.worker());
                }
            }
            if (taker.count(LaneShare::newest) > 0) {
                retriesMs.replace(taker.id(), Long.MAX_VALUE);
            }
        }
        return due;
    }

    boolean hasStayed(Member member) {
        return overdueMs(member) >= 0;
    }

    private long overdueMs(Member member) {
        long waitMs = firstWaitMs << (2 * Math.clamp(member.returns() - 1, 0, MOST_QUADRUPLINGS));
        return clock.nowMs() - member.firstHeardMs() - waitMs;
    }

    private boolean isDue(Member member) {
        long overdueMs = overdueMs(member);
        return overdueMs >= 0 && (overdueMs < LATELY_MS || member.holdings().isEmpty());
    }
}
