package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.StoredPlan;
import dev.tidewater.core.coordinator.load.Absences;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.coordinator.runtime.Every;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Planner;
import dev.tidewater.core.plan.Slot;
import dev.tidewater.core.plan.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Makes the plans that nobody has to ask for: it empties drained and leaving workers of whatever is still on them,
/// takes bins from writers on which they are stuck, gives workers that come back their share, and runs the
/// schedules.
public final class AutoPlanner {
    /// For how long bins must be stuck before they are moved. A bin gets one try in each round, and a lane's rounds
    /// come four times further apart each time, so that bins that fail everywhere come to rest.
    private static final long STUCK_MS = 10_000;

    private static final long FORGIVE_MS = 6 * 3_600_000;
    private static final long REPLAN_MS = 1_000;

    private record Round(int number, long startMs, BinSet tried) {}

    private final ClusterLedger ledger;
    private final Roster roster;
    private final Survey survey;
    private final PlanningQueue planningQueue;
    private final Plans plans;
    private final Absences absences;
    private final RejoinDelay rejoinDelay;
    private final Clock clock;
    private final Every seconds = new Every(1_000);
    private final Map<LaneId, Round> rounds = new HashMap<>();
    private final Map<String, Long> emptiedMs = new HashMap<>();
    private final SortedSet<String> reinstated = new TreeSet<>();

    public AutoPlanner(
            ClusterLedger ledger,
            Roster roster,
            Survey survey,
            PlanningQueue planningQueue,
            Plans plans,
            Absences absences,
            RejoinDelay rejoinDelay,
            Clock clock) {
        this.ledger = ledger;
        this.roster = roster;
        this.survey = survey;
        this.planningQueue = planningQueue;
        this.plans = plans;
        this.absences = absences;
        this.rejoinDelay = rejoinDelay;
        this.clock = clock;
    }

    /// Makes at most one plan, since each must see the one before.
    public void review() {
        if (planningQueue.isIdle()
                && !emptyWorkers()
                && !relieveStuckBins()
                && seconds.isDue(clock.nowMs())
                && !handBack()
                && !refillWorkers()) {
            plans.startDaily();
        }
    }

    /// Has a worker whose demotion has ended get its share again.
    public void refill(String worker) {
        reinstated.add(worker);
    }

    private boolean emptyWorkers() {
        long nowMs = clock.nowMs();
        emptiedMs.values().removeIf(timeMs -> nowMs - timeMs >= REPLAN_MS);
        List<Member> emptying = roster.latest().stream()
                .filter(member -> roster.isEmptying(member)
                        && roster.isAlive(member)
                        && !emptiedMs.containsKey(member.worker())
                        && member.count(LaneShare::newest) > 0)
                .toList();
        if (emptying.isEmpty()) {
            return false;
        }
        Map<Slot, List<Step>> promised = survey.promised().collect(Collectors.groupingBy(Step::from));
        Optional<Member> first = emptying.stream()
                .filter(member -> hasUnplannedBins(member, promised.getOrDefault(member.slot(), List.of())))
                .findFirst();
        if (first.isEmpty()) {
            emptying.forEach(member -> emptiedMs.put(member.worker(), nowMs));
            return false;
        }
        String worker = first.get().worker();
        emptiedMs.put(worker, nowMs);
        List<Member> takers = Roster.preferring(survey.takers(worker), taker -> !taker.isFull(nowMs));
        if (takers.isEmpty()) {
            return false;
        }
        Plan.Kind kind = roster.drained().contains(worker) ? Plan.Kind.DRAIN : Plan.Kind.LEAVE;
        Map<LaneId, Map<Slot, BinSet>> lent =
                kind == Plan.Kind.LEAVE && absences.isExpectedBack(first.get()) ? standbysOf(worker, takers) : Map.of();
        plans.start(
                kind,
                worker,
                worker + (kind == Plan.Kind.DRAIN ? " is drained, and still had bins" : " is stopping"),
                () -> survey.take(takers, Survey.Evacuees.allOn(worker), true),
                picture -> lend(picture, lent));
        return true;
    }

    /// For each of a worker's bins, one of the takers that hold it. One that lags catches up sooner than a copy would.
    private Map<LaneId, Map<Slot, BinSet>> standbysOf(String worker, List<Member> takers) {
        Map<LaneId, BinSet> left = new TreeMap<>();
        roster.latest().stream()
                .filter(member -> member.worker().equals(worker))
                .forEach(member ->
                        member.holdings().forEach((lane, share) -> left.merge(lane, share.newest(), BinSet::union)));
        Map<LaneId, Map<Slot, BinSet>> standbys = new TreeMap<>();
        for (boolean onlyWarm : new boolean[] {true, false}) {
            for (Member taker : takers) {
                left.replaceAll((lane, bins) -> {
                    BinSet held = bins.intersect(
                            onlyWarm ? taker.warm(lane) : taker.holding(lane).followed());
                    if (!held.isEmpty()) {
                        standbys.computeIfAbsent(lane, _ -> new TreeMap<>()).merge(taker.slot(), held, BinSet::union);
                    }
                    return bins.minus(held);
                });
            }
        }
        return standbys;
    }

    /// No copy is worth an even load for the minute of a restart. Bins without a standby get the next plan.
    private static Planner.Result lend(ClusterSnapshot picture, Map<LaneId, Map<Slot, BinSet>> standbys) {
        Planner.Result lent = standbys.isEmpty() ? null : picture.planner().sendTo(standbys);
        return lent == null || lent.steps().isEmpty() ? picture.planner().evacuate() : lent;
    }

    private static boolean hasUnplannedBins(Member member, List<Step> steps) {
        return member.holdings().entrySet().stream()
                .anyMatch(held -> !steps.stream()
                        .filter(step -> step.lane().equals(held.getKey()))
                        .map(Step::bins)
                        .reduce(held.getValue().newest(), BinSet::minus)
                        .isEmpty());
    }

    private boolean relieveStuckBins() {
        for (Member member : roster.latest()) {
            Map<LaneId, BinSet> stuck = member.troubles().isEmpty() ? Map.of() : stuckBins(member);
            List<Member> takers = stuck.isEmpty() ? List.of() : survey.takers(member.worker());
            if (!takers.isEmpty()) {
                stuck.forEach((lane, bins) -> {
                    Round round = round(lane);
                    rounds.put(
                            lane,
                            new Round(
                                    round.number(),
                                    round.startMs(),
                                    round.tried().union(bins)));
                });
                Survey.Evacuees those = (owner, lane) ->
                        owner.id() == member.id() ? stuck.getOrDefault(lane.id(), BinSet.EMPTY) : BinSet.EMPTY;
                plans.start(
                        Plan.Kind.RELIEF,
                        member.worker(),
                        "these bins made no progress on " + member.worker(),
                        () -> survey.take(takers, those, true),
                        picture -> picture.planner().evacuate());
                return true;
            }
        }
        return false;
    }

    private Map<LaneId, BinSet> stuckBins(Member member) {
        Map<LaneId, BinSet> stuck = new TreeMap<>();
        long nowMs = clock.nowMs();
        member.troubles().forEach((lane, trouble) -> {
            BinSet bins = trouble.bins()
                    .intersect(member.holding(lane).newest())
                    .minus(round(lane).tried());
            if (roster.isAlive(member)
                    && nowMs - trouble.sinceMs() > STUCK_MS
                    && !unplanned(lane, bins).isEmpty()) {
                stuck.put(lane, bins);
            }
        });
        return stuck;
    }

    private BinSet unplanned(LaneId lane, BinSet bins) {
        return survey.promised()
                .filter(step -> step.lane().equals(lane))
                .map(Step::bins)
                .reduce(bins, BinSet::minus);
    }

    /// The lane's present round, or the one that would start now.
    private Round round(LaneId lane) {
        long nowMs = clock.nowMs();
        Round last = rounds.get(lane);
        if (last == null || nowMs - last.startMs() > FORGIVE_MS) {
            return new Round(1, nowMs, BinSet.EMPTY);
        }
        boolean over = nowMs - last.startMs() > STUCK_MS << (2 * Math.min(last.number(), 4));
        return over ? new Round(last.number() + 1, nowMs, BinSet.EMPTY) : last;
    }

    /// Gives workers that have come back the bins that they had, which their disks still hold.
    private boolean handBack() {
        Set<Member> takers = Set.copyOf(survey.takers(""));
        Map<LaneId, Map<Slot, BinSet>> homes = new TreeMap<>();
        SortedSet<String> workers = new TreeSet<>();
        for (Absences.Return back :
                absences.takeHomecomings(member -> takers.contains(member) && rejoinDelay.hasStayed(member))) {
            if (!isSettled(back.writer())) {
                homes.computeIfAbsent(back.lane(), _ -> new TreeMap<>())
                        .put(back.writer().slot(), back.bins());
                workers.add(back.writer().worker());
            }
        }
        if (!homes.isEmpty()) {
            plans.start(
                    Plan.Kind.REBALANCE,
                    Plans.subject(List.copyOf(workers)),
                    Plans.subject(List.copyOf(workers)) + " came back, with these bins still on disk",
                    () -> survey.take(survey.takers(""), Survey.Evacuees.NONE, true),
                    picture -> picture.planner().sendTo(homes));
        }
        return !homes.isEmpty();
    }

    private boolean refillWorkers() {
        List<Member> takers = survey.takers("").stream()
                .filter(taker -> !absences.isReturning(taker))
                .toList();
        SortedSet<String> back = rejoinDelay.takeDue(takers, this::isSettled, this::isPassedOver);
        back.addAll(takers.stream()
                .map(Member::worker)
                .filter(name -> reinstated.contains(name))
                .toList());
        reinstated.removeAll(back);
        if (!back.isEmpty()) {
            plans.refill(List.copyOf(back));
        }
        return !back.isEmpty();
    }

    /// Whether a rebalance has meant to give it its share, or an operator has moved bins off its worker.
    private boolean isSettled(Member member) {
        return plansSinceArrival(member)
                .anyMatch(plan -> plan.steps().stream()
                        .anyMatch(step ->
                                (plan.kind() == Plan.Kind.REBALANCE && step.to().equals(member.slot()))
                                        || (plan.kind() == Plan.Kind.MOVE
                                                && step.from().worker().equals(member.worker()))));
    }

    /// Whether it has no bins, and no plan has meant to give it any. One that an operator stopped is not made again.
    private boolean isPassedOver(Member member) {
        return member.count(LaneShare::newest) == 0
                && plansSinceArrival(member)
                        .flatMap(plan -> plan.steps().stream())
                        .noneMatch(step -> step.to().equals(member.slot()));
    }

    /// Leaves out those whose time has not come, and an operator's own that never began.
    private Stream<Plan> plansSinceArrival(Member member) {
        long arrivedMs = clock.wallMs() - (clock.nowMs() - member.firstHeardMs());
        return ledger.state().plans().stream()
                .filter(stored -> stored.isApplied() && stored.startAtMs() <= clock.wallMs())
                .filter(stored -> !(isOperators(stored.plan()) && stored.wasCalledOff()))
                .map(StoredPlan::plan)
                .filter(plan -> plan.createdMs() >= arrivedMs && plan.plannedMs() <= clock.wallMs());
    }

    /// A refill is a rebalance that names its workers.
    private static boolean isOperators(Plan plan) {
        return plan.kind() == Plan.Kind.MOVE
                || (plan.kind() == Plan.Kind.REBALANCE && plan.subject().isEmpty());
    }
}
