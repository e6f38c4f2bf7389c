package dev.tidewater.core.coordinator.planning;

import static java.util.Objects.requireNonNullElseGet;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.cluster.ClusterState;
import dev.tidewater.core.coordinator.cluster.StoredPlan;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.coordinator.moves.Move;
import dev.tidewater.core.coordinator.moves.Mover;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Host;
import dev.tidewater.core.plan.Slot;
import dev.tidewater.core.plan.Step;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Describes the cluster to the planner, as it will be once the steps that are due have completed.
public final class Survey {
    /// Says which of a writer's bins in a lane must move.
    @FunctionalInterface
    interface Evacuees {
        Evacuees NONE = (_, _) -> BinSet.EMPTY;

        BinSet of(Member owner, Lane lane);

        static Evacuees allOn(String worker) {
            return new WholeWorker(worker);
        }
    }

    /// A plan that empties a worker cannot wait for better figures, so it gets [Loads#filledFigures].
    private record WholeWorker(String worker) implements Evacuees {
        @Override
        public BinSet of(Member owner, Lane lane) {
            return owner.worker().equals(worker) ? lane.ledger().all() : BinSet.EMPTY;
        }
    }

    private final Collection<Lane> lanes;
    private final ClusterState state;
    private final Roster roster;
    private final Loads loads;
    private final Mover mover;
    private final Clock clock;

    public Survey(Collection<Lane> lanes, ClusterState state, Roster roster, Loads loads, Mover mover, Clock clock) {
        this.lanes = lanes;
        this.state = state;
        this.roster = roster;
        this.loads = loads;
        this.mover = mover;
        this.clock = clock;
    }

    /// The writers that a plan may choose, apart from those of one worker.
    List<Member> takers(String except) {
        List<Member> takers = roster.takers().stream()
                .filter(taker -> !taker.worker().equals(except))
                .toList();
        return Roster.preferring(takers, taker -> !taker.isShunned(clock.nowMs()));
    }

    /// The highest plan whose steps a lane still remembers, or 0. The cluster's ledger may have lost that plan, and a
    /// new
    /// one with its number would take those steps for its own.
    long lastPlanInLanes() {
        return lanes.stream()
                .flatMap(lane -> lane.ledger().all().stream().mapToObj(lane.ledger()::transfer))
                .mapToLong(transfer -> transfer == null ? 0 : transfer.cause().plan())
                .max()
                .orElse(0);
    }

    /// The steps that can be counted on. Those of a paused drain are, or its bins would be planned again.
    Stream<Step> promised() {
        long wallMs = clock.wallMs();
        return mover.pending()
                .filter(move -> {
                    StoredPlan plan = state.plan(move.planId());
                    boolean soon = plan.isDue(wallMs) && plan.plan().plannedMs() <= wallMs;
                    return soon || plan.isPausedDrain() || move.phase() == Move.Phase.ASSIGNED;
                })
                .map(Move::step);
    }

    /// @param expect whether to count bins where their pending steps will put them
    ClusterSnapshot take(List<Member> takers, Evacuees evacuees, boolean expect) {
        Set<Member> accepting = Set.copyOf(takers);
        List<Member> owners =
                roster.latest().stream().filter(member -> !member.isDoomed()).toList();
        Map<Slot, Integer> hostOf = new HashMap<>();
        List<Host> hosts = new ArrayList<>();
        for (Member owner : owners) {
            hostOf.put(owner.slot(), hosts.size());
            hosts.add(new Host(owner.slot(), loads.speed(owner), accepting.contains(owner), loads.diskBytes(owner)));
        }
        Map<LaneId, List<Step>> steps = expect ? promised().collect(Collectors.groupingBy(Step::lane)) : Map.of();
        Map<LaneId, Loads.Figures> filled = evacuees instanceof WholeWorker ? loads.filledFigures() : Map.of();
        List<ClusterSnapshot.OfLane> pictured = new ArrayList<>();
        for (Lane lane : lanes) {
            List<ClusterSnapshot.Owned> owned = new ArrayList<>();
            List<ClusterSnapshot.Standby> standbys = new ArrayList<>();
            for (Member holder : lane.holders()) {
                Integer host = hostOf.get(holder.slot());
                if (host != null && !holder.isDoomed()) {
                    LaneShare share = holder.holding(lane.id());
                    owned.add(new ClusterSnapshot.Owned(
                            host,
                            share.newest(),
                            evacuees.of(holder, lane),
                            state.pins().on(holder.worker(), lane.id())));
                    standbys.add(new ClusterSnapshot.Standby(host, copied(holder, lane.id())));
                }
            }
            List<ClusterSnapshot.Promised> promised = new ArrayList<>();
            for (Step step : steps.getOrDefault(lane.id(), List.of())) {
                Integer to = hostOf.get(step.to());
                if (to != null) {
                    promised.add(new ClusterSnapshot.Promised(step.bins(), step.from(), to));
                }
            }
            Loads.Figures figures = requireNonNullElseGet(filled.get(lane.id()), () -> loads.figures(lane.id()));
            pictured.add(new ClusterSnapshot.OfLane(figures, owned, standbys, promised));
        }
        return new ClusterSnapshot(
                hosts, owners.stream().map(loads::overloadBusy).toList(), pictured);
    }

    /// The bins that a writer follows, and has the files of. One that is late catches up sooner than a copy would.
    private static BinSet copied(Member holder, LaneId lane) {
        WorkerMessage.Followed progress = holder.followed(lane);
        BinSet followed = holder.holding(lane).followed();
        boolean isOnlyLate = progress.missingBytes() == 0 && progress.standbyBehindMs() > 0;
        return isOnlyLate
                ? followed.minus(progress.outdated().minus(progress.warm()))
                : followed.intersect(progress.warm());
    }
}
