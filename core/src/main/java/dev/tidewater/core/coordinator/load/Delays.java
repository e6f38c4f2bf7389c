package dev.tidewater.core.coordinator.load;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.control.Vitals;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.message.Bottleneck;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// How late each writer's work has lately been, beside the other readers of its lanes.
///
/// A report's delay is the time since any writer first said that it had read further. No two clocks are compared, and a
/// lane that is idle, or late for all of its readers, delays nobody.
public final class Delays {
    /// About ten seconds' worth.
    public static final int KEPT_REPORTS = 50;

    private final Clock clock;
    private final Map<LaneId, LaneTimeline> timelines = new HashMap<>();
    /// Newest first.
    private final Map<Long, Deque<Vitals>> samples = new HashMap<>();

    public Delays(Clock clock) {
        this.clock = clock;
    }

    public Vitals onHeadway(WorkerMessage.Headway report) {
        long nowMs = clock.nowMs();
        long ownedMs = 0;
        long followedMs = 0;
        for (WorkerMessage.Reached reached : report.lanes()) {
            LaneTimeline lane = timelines.computeIfAbsent(reached.lane(), _ -> new LaneTimeline());
            lane.add(reached, nowMs);
            // A slow broker delays each fetch by chance, and so puts now one reader ahead and now another.
            if (report.bottleneck() != Bottleneck.NETWORK || lane.isSteady(nowMs)) {
                ownedMs = Math.max(ownedMs, lane.delayMs(reached.ownedMs(), nowMs));
            }
            followedMs = Math.max(followedMs, lane.delayMs(reached.followedMs(), nowMs));
        }
        Deque<Vitals> own = samples.computeIfAbsent(report.writer(), _ -> new ArrayDeque<>());
        own.addFirst(new Vitals(
                nowMs,
                ownedMs,
                followedMs,
                report.pauseMs(),
                report.bottleneck(),
                report.awaitsLog(),
                report.effort()));
        if (own.size() > KEPT_REPORTS) {
            own.removeLast();
        }
        return own.getFirst();
    }

    /// About how far a lane's time is behind the clock, or 0 if nobody has told.
    public long behindClockMs(LaneId lane) {
        LaneTimeline timeline = timelines.get(lane);
        return timeline == null ? 0 : clock.wallMs() - timeline.presentMs(clock.nowMs());
    }

    /// Forgets the writers that have stopped reporting. To be called about once a second.
    public void forgetOld() {
        samples.values().removeIf(own -> clock.nowMs() - own.getFirst().heardMs() > LaneTimeline.MEMORY_MS);
    }

    /// A writer's last reports, newest first, or none unless it has made so many.
    public List<Vitals> last(Member member, int reports) {
        Deque<Vitals> own = samples.get(member.id());
        return own == null || own.size() < reports
                ? List.of()
                : own.stream().limit(reports).toList();
    }
}
