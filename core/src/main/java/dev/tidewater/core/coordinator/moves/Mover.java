package dev.tidewater.core.coordinator.moves;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.cluster.StoredPlan;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.lanes.LongReplay;
import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.load.MoveBudget;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Slot;
import dev.tidewater.core.plan.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Runs the pending steps of all applied plans, as many at a time as the [MoveBudget] allows.
///
/// A step counts against its destination's limit, and only while it copies. So a stuck source holds nothing but its
/// own bins, and a stuck destination nothing but its own queue.
public final class Mover {
    /// A plan with a start time begins to copy so long before the slowest pace would have to.
    private static final long SPARE_MS = 60_000;
    /// Steps whose handoffs wait for the same things.
    private record Route(Slot from, Slot to, int stage) {
        Route(Step step) {
            this(step.from(), step.to(), step.lane().stage());
        }
    }

    private final ClusterLedger ledger;
    private final Function<LaneId, Lane> lanes;
    private final Roster roster;
    private final Loads loads;
    private final MoveBudget budget;
    private final Detours detours;
    private final Clock clock;
    /// By plan and step, until each one's end has been read back.
    private final SortedMap<Long, SortedMap<Integer, Move>> moves = new TreeMap<>();

    /// By plan, how long before its start time it begins to copy.
    private final Map<Long, Long> leadsMs = new HashMap<>();

    private final List<Move> queued = new ArrayList<>();
    private final List<Move> active = new ArrayList<>();
    /// For each worker that is copying, the threads that are.
    private final Map<String, Set<Integer>> copying = new HashMap<>();

    /// The bins whose steps are next to start, once they have a newer checkpoint.
    private final Map<LaneId, BinSet> uncheckpointed = new HashMap<>();
    private int stirred;

    public Mover(
            ClusterLedger ledger,
            Function<LaneId, Lane> lanes,
            Roster roster,
            Loads loads,
            MoveBudget budget,
            Clock clock) {
        this.ledger = ledger;
        this.lanes = lanes;
        this.roster = roster;
        this.loads = loads;
        this.budget = budget;
        this.detours = new Detours(roster, loads);
        this.clock = clock;
    }

    /// Takes on the plans that have been applied since the last call, and forgets those that are over.
    public void syncPlans() {
        SortedSet<Long> live = new TreeSet<>();
        for (StoredPlan plan : ledger.state().plans()) {
            if (plan.isApplied() && plan.pendingSteps() > 0) {
                live.add(plan.id());
                moves.computeIfAbsent(plan.id(), _ -> enqueue(plan));
            }
        }
        moves.keySet().retainAll(live);
        leadsMs.keySet().retainAll(live);
    }

    private SortedMap<Integer, Move> enqueue(StoredPlan plan) {
        SortedMap<Integer, Move> own = new TreeMap<>();
        Expiry expiry = new Expiry(plan.plan(), ledger.state(), roster);
        for (int index = 0; index < plan.plan().steps().size(); index++) {
            if (!plan.outcomes().containsKey(index)) {
                Lane lane = lanes.apply(plan.plan().steps().get(index).lane());
                own.put(index, new Move(ledger, plan.id(), index, lane, expiry, roster, loads, clock));
            }
        }
        queued.addAll(own.values());
        leadsMs.put(plan.id(), budget.longestMs(plan.plan().steps()) + SPARE_MS);
        return own;
    }

    /// Takes up the steps that earlier leaders committed in a lane that has just opened, whatever their plans say now.
    public void resume(Lane lane) {
        for (Move move : queued) {
            if (move.step().lane().equals(lane.id()) && move.resume()) {
                active.add(move);
            }
        }
        queued.removeIf(move -> move.phase() != Move.Phase.QUEUED);
    }

    /// Starts what may start. It looks at every queued step, so it is not for every duty cycle.
    public void schedule() {
        long wallMs = clock.wallMs();
        budget.setRelieving(relieving(wallMs));
        countUnderWay();
        Set<Route> backedUp = active.stream()
                .filter(Move::awaitsBudget)
                .map(move -> new Route(move.step()))
                .collect(Collectors.toCollection(HashSet::new));
        for (Move move : active) {
            if (!move.mayCommit()
                    && planOf(move).isDue(wallMs)
                    && (isHurried(move) || backedUp.add(new Route(move.step())))) {
                move.allowCommit();
            }
        }
        uncheckpointed.clear();
        for (Move move : mostUrgentFirst()) {
            StoredPlan plan = planOf(move);
            boolean mayCopy = plan.isDue(wallMs + leadsMs.getOrDefault(plan.id(), 0L));
            String budgetWait = budget.copyWaitsFor(move.step().to().worker(), isHurried(move));
            if (!move.lane().isOpen()) {
                move.waitFor("the lane's ledger");
            } else if (isUnderWay(move, mayCopy)) {
                start(move, true, plan.isDue(wallMs));
            } else if (plan.state() == Plan.State.CANCELLED) {
                move.rollBack("the plan was cancelled");
                record(move);
            } else if (move.isGivenUp()) {
                move.detour();
                record(move);
            } else if (!mayCopy) {
                move.waitFor(move.whyNotDue());
            } else if (!isHurried(move) && awaitsCheckpoint(move)) {
                move.waitFor("a newer checkpoint to start from");
            } else if (!isHurried(move) && backedUp.contains(new Route(move.step()))) {
                move.waitFor("earlier steps to the same worker");
            } else if (budgetWait != null) {
                move.waitFor(budgetWait);
            } else {
                start(move, isCopied(move), plan.isDue(wallMs));
            }
        }
        queued.removeIf(move -> move.phase() != Move.Phase.QUEUED);
    }

    /// Asks for one if the step would have a [LongReplay], and returns whether that is still worth waiting for.
    private boolean awaitsCheckpoint(Move move) {
        long waitedMs = move.checkpointWaitMs();
        boolean awaitsTurn = move.awaitsCheckpointTurn();
        if (waitedMs >= 0 || awaitsTurn) {
            uncheckpointed.merge(move.step().lane(), move.step().bins(), BinSet::union);
        }
        return awaitsTurn
                || (waitedMs >= 0 && waitedMs < LongReplay.LONE_WAIT_MS)
                || (waitedMs >= 0 && waitedMs < LongReplay.WAIT_MS && isAnotherReplaying(move.step()));
    }

    private boolean isAnotherReplaying(Step step) {
        return active.stream()
                .anyMatch(other -> other.phase() == Move.Phase.COPYING
                        && other.step().lane().equals(step.lane())
                        && !other.step().to().equals(step.to()));
    }

    private void countUnderWay() {
        budget.beginCount();
        for (Move move : active) {
            if (move.phase() == Move.Phase.COPYING) {
                budget.countCopy(move.step(), isCopied(move), move.phaseMs());
            } else if (move.phase() == Move.Phase.ASSIGNED) {
                budget.countHandoff(move.step(), move.phaseMs());
            }
        }
    }

    private StoredPlan planOf(Move move) {
        return ledger.state().plan(move.planId());
    }

    /// A standby may have gone since the step was planned.
    private static boolean isCopied(Move move) {
        return move.step().toStandby() && move.hasStandby();
    }

    /// The workers to which steps that are due take the bins of overloaded ones.
    private Set<String> relieving(long wallMs) {
        Map<Slot, Long> lagsMs = new HashMap<>();
        return pending()
                .filter(move -> lagsMs.computeIfAbsent(move.step().from(), _ -> move.sourceLagMs()) > 0
                        && planOf(move).isDue(wallMs))
                .map(move -> move.step().to().worker())
                .collect(Collectors.toSet());
    }

    /// How long to leave between calls of [#schedule], so that a long queue takes no more of the leader's time.
    public long scheduleGapMs() {
        return 10L + queued.size() / 100;
    }

    /// Steps off workers that lag, are slow or want to stop come first.
    private List<Move> mostUrgentFirst() {
        Map<Slot, Boolean> urgent = new HashMap<>();
        List<Move> first = new ArrayList<>();
        List<Move> later = new ArrayList<>();
        for (Move move : queued) {
            (urgent.computeIfAbsent(move.step().from(), this::isUrgent) ? first : later).add(move);
        }
        first.addAll(later);
        return first;
    }

    /// The autopilot hands bins to standbys only to end a delay.
    private boolean isHurried(Move move) {
        Plan plan = planOf(move).plan();
        return plan.plannedMs() != Tenure.AT_ONCE
                || (plan.kind() == Plan.Kind.AUTOPILOT && move.step().toStandby())
                || isUrgent(move.step().from());
    }

    private boolean isUrgent(Slot source) {
        Member member = roster.find(source);
        return member != null && (member.heartbeat().leaving() || roster.isDemoted(member) || loads.isLagging(member));
    }

    /// Whether an earlier leader has begun the step. Its follower would be dropped if it had to wait, as a standby is
    /// not.
    private static boolean isUnderWay(Move move, boolean mayCopy) {
        LaneShare holding = move.destinationHolding();
        return (mayCopy && !move.step().toStandby() ? holding.pinned() : holding.newest())
                .containsAll(move.step().bins());
    }

    private void start(Move move, boolean isCopied, boolean isDue) {
        move.start();
        if (isDue) {
            move.allowCommit();
        }
        budget.payForCopy(move.step(), isCopied);
        active.add(move);
        stirred++;
    }

    /// Advances the steps under way, and returns the lanes in which some have ended.
    public List<Lane> advance(Predicate<Member> mayEvict) {
        List<Lane> ended = new ArrayList<>();
        copying.clear();
        countUnderWay();
        detours.review(active, clock.nowMs()).forEach(this::giveUp);
        for (Move move : active) {
            if (move.lane().isSettled() && !move.isResting()) {
                boolean wasAssigned = move.phase() == Move.Phase.ASSIGNED;
                move.advance(mayEvict, budget.handoffWaitsFor(move.step(), isHurried(move)), active);
                if (!wasAssigned && move.phase() == Move.Phase.ASSIGNED) {
                    budget.payForHandoff(move.step());
                    detours.onCommitted(move);
                }
            }
            if (move.phase() == Move.Phase.ENDED) {
                record(move);
                ended.add(move.lane());
            } else if (move.phase() == Move.Phase.COPYING) {
                copying.computeIfAbsent(move.step().to().worker(), _ -> new HashSet<>())
                        .add(move.step().to().thread());
            }
        }
        active.removeIf(move -> move.phase() == Move.Phase.ENDED);
        trySetAsideAgain();
        return ended;
    }

    private void giveUp(Member full) {
        pending()
                .filter(move -> move.step().to().equals(full.slot()) && move.mayDetour())
                .forEach(Move::giveUp);
    }

    /// A destination that cannot carry all of its steps may carry some, so it tries them one at a time, in turn.
    private void trySetAsideAgain() {
        Set<Slot> trying = active.stream()
                .filter(move -> move.phase() == Move.Phase.COPYING && !move.isSetAside())
                .map(move -> move.step().to())
                .collect(Collectors.toCollection(HashSet::new));
        for (Move move : active.stream()
                .filter(Move::isSetAside)
                .sorted(Comparator.comparingLong(Move::setAsideMs))
                .toList()) {
            if (move.tryAgain(!trying.contains(move.step().to()))) {
                trying.add(move.step().to());
            }
        }
    }

    /// The bins that a writer keeps only for steps that it cannot carry now. They get only its spare time.
    public BinSet setAside(LaneId lane, Member member) {
        BinSet aside = BinSet.EMPTY;
        BinSet tried = BinSet.EMPTY;
        for (Move move : active) {
            if (member.equals(move.destination()) && move.step().lane().equals(lane)) {
                if (move.isSetAside()) {
                    aside = aside.union(move.step().bins());
                } else if (move.phase() == Move.Phase.COPYING) {
                    tried = tried.union(move.step().bins());
                }
            }
        }
        return aside.minus(tried);
    }

    /// Whether steps wait because a worker cannot carry them.
    public boolean lacksCapacity(String worker) {
        return active.stream()
                .anyMatch(move ->
                        move.lacksCapacity() && move.step().to().worker().equals(worker));
    }

    private void record(Move move) {
        ledger.decide(new ClusterRecord.StepEnded(move.planId(), move.index(), requireNonNull(move.outcome())));
    }

    /// The bins that each writer follows for the steps under way in a lane, by its id. A step may wait for hours
    /// with bins that have arrived, and those need standbys as any others do.
    public Map<Long, BinSet> following(LaneId lane) {
        Map<Long, BinSet> following = new HashMap<>();
        for (Move move : active) {
            Member destination = move.destination();
            if (destination != null && move.step().lane().equals(lane)) {
                LaneShare held = destination.holding(lane);
                BinSet arrived = held.head().intersect(held.newest());
                following.merge(destination.id(), move.step().bins().minus(arrived), BinSet::union);
            }
        }
        return following;
    }

    /// The bins of a lane whose steps would start from a checkpoint that is too old.
    public BinSet awaitingCheckpoints(LaneId lane) {
        return uncheckpointed.getOrDefault(lane, BinSet.EMPTY);
    }

    public long workerBytesPerSecond(String worker) {
        return budget.bytesPerSecond(worker, copying.size());
    }

    /// A worker's rate is shared by those of its threads that are copying.
    public long writerBytesPerSecond(Member member) {
        int moving = copying.getOrDefault(member.worker(), Set.of()).size();
        return workerBytesPerSecond(member.worker())
                / Math.max(1, Math.max(moving, budget.fetchingThreads(member.worker())));
    }

    /// The steps that have not ended, oldest plan first.
    public Stream<Move> pending() {
        return moves.values().stream()
                .flatMap(own -> own.values().stream())
                .filter(move -> move.phase() != Move.Phase.ENDED);
    }

    @Nullable
    public Move find(long plan, int step) {
        SortedMap<Integer, Move> own = moves.get(plan);
        return own == null ? null : own.get(step);
    }

    /// How many steps have been under way since the last call.
    public int takeStirred() {
        int count = stirred;
        stirred = (int) active.stream()
                .filter(move -> move.mayCommit() || move.phase() == Move.Phase.COPYING)
                .count();
        return count;
    }

    public boolean isCopying() {
        return !copying.isEmpty();
    }
}
