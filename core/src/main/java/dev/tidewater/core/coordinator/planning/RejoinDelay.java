package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.model.Clock;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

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
    private final Set<Long> welcomed = new HashSet<>();

    public RejoinDelay(long silenceMs, Clock clock) {
        this.firstWaitMs = SILENCES * silenceMs;
        this.clock = clock;
    }

    /// The workers whose time has come. Each writer counts once.
    public SortedSet<String> takeDue(List<Member> takers) {
        SortedSet<String> due = new TreeSet<>();
        for (Member taker : takers) {
            if (taker.returns() > 0 && isDue(taker) && welcomed.add(taker.id())) {
                due.add(taker.worker());
            }
        }
        return due;
    }

    private boolean isDue(Member member) {
        long waitMs = firstWaitMs << (2 * Math.min(member.returns() - 1, MOST_QUADRUPLINGS));
        long overdueMs = clock.nowMs() - member.firstHeardMs() - waitMs;
        return overdueMs >= 0 && (overdueMs < LATELY_MS || member.holdings().isEmpty());
    }
}
