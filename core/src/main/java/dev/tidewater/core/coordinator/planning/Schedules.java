package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.cluster.RefusedException.Kind;
import dev.tidewater.core.coordinator.view.ScheduleView;
import dev.tidewater.core.plan.Daily;
import dev.tidewater.core.plan.Plan;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// The times of day at which the cluster is rebalanced. Each day's plan is made from that day's load.
///
/// The record that stores a day's plan also marks that day as done, so no change of leader skips or repeats one.
public final class Schedules {
    /// How long before its time a day's plan is made, so that it can copy ahead.
    private static final long LEAD_MS = 600_000;

    private static final int MOST = 24;

    /// One day's turn of a schedule, which is named as [Daily#toString] has it.
    record Turn(String schedule, long atMs) {}

    private final ClusterLedger ledger;
    private final Clock clock;

    Schedules(ClusterLedger ledger, Clock clock) {
        this.ledger = ledger;
        this.clock = clock;
    }

    public CompletableFuture<List<ScheduleView>> add(Daily daily) {
        if (ledger.state().schedules().size() >= MOST) {
            throw new RefusedException(Kind.INVALID, "there are " + MOST + " schedules already; remove one first");
        }
        return ledger.decide(new ClusterRecord.Scheduled(daily.toString(), clock.wallMs()), this::list);
    }

    /// Also cancels its plan, if that still waits for its time.
    public CompletableFuture<List<ScheduleView>> remove(Daily daily) {
        String name = daily.toString();
        if (!ledger.state().schedules().containsKey(name)) {
            throw new RefusedException(Kind.NOT_FOUND, "there is no schedule for " + name + "; list the schedules");
        }
        if (ledger.hasUnread(ClusterRecord.Planned.class)) {
            throw new RefusedException(Kind.NOT_LEADER, "a plan is being stored; try again shortly");
        }
        ledger.state().plans().stream()
                .filter(stored -> stored.plan().kind() == Plan.Kind.DAILY
                        && stored.plan().subject().equals(name)
                        && stored.startAtMs() > clock.wallMs())
                .forEach(stored -> ledger.decide(
                        new ClusterRecord.PlanChanged(stored.id(), Plan.State.CANCELLED, stored.startAtMs())));
        return ledger.decide(new ClusterRecord.Unscheduled(name), this::list);
    }

    /// The soonest first.
    public List<ScheduleView> list() {
        return ledger.state().schedules().keySet().stream()
                .map(Daily::of)
                .map(daily ->
                        new ScheduleView(daily.time().toString(), daily.zone().getId(), daily.nextMs(clock.wallMs())))
                .sorted(Comparator.comparingLong(ScheduleView::nextMs))
                .toList();
    }

    /// A turn whose plan is to be made now.
    Optional<Turn> due() {
        long wallMs = clock.wallMs();
        return ledger.state().schedules().entrySet().stream()
                .map(planned -> new Turn(
                        planned.getKey(), Daily.of(planned.getKey()).nextMs(doneThroughMs(planned.getValue(), wallMs))))
                .filter(turn -> turn.atMs() - LEAD_MS <= wallMs)
                .findFirst();
    }

    /// A turn that is too far ahead to have been planned yet was planned by clocks that had leapt.
    private static long doneThroughMs(long plannedMs, long wallMs) {
        return plannedMs > wallMs + 2 * LEAD_MS ? wallMs : Math.max(plannedMs, wallMs - Daily.GRACE_MS);
    }

    /// An operator may have removed it while its plan was worked out.
    boolean isStillWanted(Turn turn) {
        return ledger.state().schedules().containsKey(turn.schedule())
                && !ledger.hasUnread(ClusterRecord.Unscheduled.class);
    }
}
