package dev.tidewater.core.coordinator.steering;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/// Times takeovers, from the eviction until the successors know where the output stopped.
final class TakeoverTimer {
    /// Brokers that were slow so long ago say nothing about the next takeover.
    private static final long MEMORY_MS = 600_000;

    /// One bin stands for all that an evicted writer had in a lane.
    private record Running(long writer, LaneId lane, int bin, long sinceMs) {}

    private final long leastMs;
    private final Function<LaneId, Lane> lanes;
    private final Clock clock;
    private final List<Running> running = new ArrayList<>();
    private long lastMs;
    private long endedMs = Member.NEVER;

    /// @param leastMs what a takeover is taken to need however quick the last one was
    TakeoverTimer(long leastMs, Function<LaneId, Lane> lanes, Clock clock) {
        this.leastMs = leastMs;
        this.lanes = lanes;
        this.clock = clock;
    }

    void onEviction(Member member) {
        member.holdings().forEach((lane, share) -> {
            if (!share.head().isEmpty()) {
                running.add(new Running(member.id(), lane, share.head().firstFrom(0), clock.nowMs()));
            }
        });
    }

    void sweep() {
        for (Running over : running.stream().filter(this::isOver).toList()) {
            running.remove(over);
            lastMs = clock.nowMs() - over.sinceMs();
            endedMs = clock.nowMs();
        }
    }

    private boolean isOver(Running takeover) {
        Lane lane = lanes.apply(takeover.lane());
        Tenure head = lane.ledger().status(takeover.bin()).head();
        return head != null
                && head.writer().id() != takeover.writer()
                && lane.ledger().hasCut(takeover.bin());
    }

    /// What one more would take, going by the last and by those under way.
    long expectedMs() {
        long nowMs = clock.nowMs();
        return running.stream()
                .mapToLong(takeover -> nowMs - takeover.sinceMs())
                .filter(tookMs -> tookMs < MEMORY_MS)
                .reduce(Math.max(leastMs, nowMs - endedMs < MEMORY_MS ? lastMs : 0), Math::max);
    }
}
