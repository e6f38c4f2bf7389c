package dev.tidewater.core.coordinator.steering;

import dev.tidewater.core.control.Controller;
import dev.tidewater.core.control.Vitals;
import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.load.Delays;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.model.LaneId;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/// Decides whether to wait for a living owner to release its bins, or to evict it. See `journal/controller.md`.
public final class Releases {
    /// A takeover is taken to need at least one part in so many of the silence that gets a writer evicted.
    private static final int TAKEOVER_PARTS = 3;
    /// A release needs so many trips through the log, and a thread that is stopped again and again misses each answer.
    private static final int TRIPS = 3;
    /// A takeover needs about so many: to evict, to fence, to scan, and to record where the output stopped.
    private static final int TAKEOVER_TRIPS = 10;
    /// Bins without a warm successor have to be loaded and replayed, which takes about so many times longer.
    private static final int COLD_TAKEOVERS = 4;
    /// Every writer sends to the exchanges' brokers. If one in so many waits, those are to blame.
    private static final int WAITING_PARTS = 4;

    /// A writer with little output has none to wait for in some reports.
    private static final int WAITING_REPORTS = 3;

    private final Roster roster;
    private final Delays delays;
    private final Controller controller;
    private final Predicate<Member> isCovered;
    private final TakeoverTimer takeovers;

    /// @param isCovered whether each of a writer's bins has a warm standby
    public Releases(
            CoordinatorContext context,
            Delays delays,
            Controller controller,
            Predicate<Member> isCovered,
            Function<LaneId, Lane> lanes) {
        this.roster = context.roster();
        this.delays = delays;
        this.controller = controller;
        this.isCovered = isCovered;
        this.takeovers = new TakeoverTimer(context.settings().silenceMs() / TAKEOVER_PARTS, lanes, context.clock());
    }

    public void onEviction(Member member) {
        takeovers.onEviction(member);
    }

    /// Evicts the slow owners whose bins a takeover would serve sooner.
    ///
    /// @param isLogHealthy as the leader's own log shows
    public void sweep(boolean isLogHealthy) {
        takeovers.sweep();
        if (!isLogHealthy || roster.demoted().isEmpty() || roster.isStarved()) {
            return;
        }
        for (Member owner : roster.responsive()) {
            if (isToLoseAll(owner)) {
                long waitMs = expectedWaitMs(owner);
                long takeoverMs = Math.max(
                        takeovers.expectedMs() * (isCovered.test(owner) ? 1 : COLD_TAKEOVERS),
                        TAKEOVER_TRIPS * controller.usualP99Ms());
                if (waitMs > takeoverMs && hasSuccessor() && !doManyWait(owner) && !awaitsSharedBrokers(owner)) {
                    roster.doom(
                            owner,
                            "it is slow, and would need %d ms to release its bins, where a takeover needs %d"
                                    .formatted(waitMs, takeoverMs));
                }
            }
        }
    }

    private boolean hasSuccessor() {
        return roster.takers().stream().anyMatch(taker -> !roster.isDemoted(taker));
    }

    private boolean isToLoseAll(Member owner) {
        return switch (controller.verdictOn(owner.slot())) {
            case null -> false;
            case COSTLY -> false;
            case ERRATIC -> owner.count(LaneShare::tenured) > owner.count(LaneShare::newest);
            case CRIPPLED -> owner.count(LaneShare::tenured) > 0;
        };
    }

    /// It has to come to the handoff's record first.
    private long expectedWaitMs(Member owner) {
        return delays.last(owner, 1).stream()
                .mapToLong(report -> report.lateMs() + TRIPS * report.pauseMs())
                .sum();
    }

    /// Whether its output waits for brokers for which others wait too. A takeover's fence would wait for those as well.
    public boolean awaitsSharedBrokers(Member owner) {
        return awaitsLog(owner)
                && (doManyWait(owner)
                        || ownersBeside(owner).stream()
                                .anyMatch(other -> awaitsLog(other) && sendsBeside(owner, other)));
    }

    /// A slow owner may have sent nothing in its last few reports, so its own wait is no part of this.
    private boolean doManyWait(Member owner) {
        List<Member> others = ownersBeside(owner);
        long waiting = others.stream().filter(this::awaitsLog).count();
        return waiting > 0 && WAITING_PARTS * waiting >= others.size();
    }

    private List<Member> ownersBeside(Member owner) {
        return roster.responsive().stream()
                .filter(other -> !other.worker().equals(owner.worker())
                        && !roster.isDemoted(other)
                        && other.count(LaneShare::head) > 0)
                .toList();
    }

    private static boolean sendsBeside(Member owner, Member other) {
        return owner.holdings().entrySet().stream()
                .anyMatch(held -> !held.getValue().head().isEmpty()
                        && !other.holding(held.getKey()).head().isEmpty());
    }

    private boolean awaitsLog(Member member) {
        return delays.last(member, WAITING_REPORTS).stream().anyMatch(Vitals::awaitsLog);
    }
}
