package dev.tidewater.core.coordinator.moves;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterState;
import dev.tidewater.core.coordinator.cluster.StoredPlan;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.lanes.LongReplay;
import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.ledger.Marks;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.ledger.Transfer;
import dev.tidewater.core.message.WorkerMessage.Followed;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Step;
import dev.tidewater.core.wire.SourceTime;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// One pending step: follow, wait until the destination is ready, assign, and wait for the release.
///
/// How far it has got and how it ends are read from the lane's ledger, so a new leader loses nothing.
public final class Move {
    /// A hot worker is relieved long before it lags by this much.
    private static final long LONG_BACKLOG_MS = 15_000;

    /// How long before a planned time the bins are assigned. Until then the step can still be cancelled.
    /// A source's timestamps may take a job's time ahead of the clock, and that much is added.
    private static final long LEAD_MS = 500;
    /// What it takes for the `Assign` to reach the owner, and for the owner's record to reach the lane.
    private static final long LEAST_LEAD_MS = 100;
    /// For how long a destination may report a problem with the bins before the step is rolled back.
    private static final long TROUBLE_MS = 10_000;

    /// For how long a destination may take to get ready before its overload ends a step that only evens out load.
    private static final long OVERLOAD_MS = 10_000;
    private static final long MISJUDGED_MS = 2_500;
    /// A standby fetches in large batches, so one that keeps up is this far behind at times.
    private static final long LEVEL_MS = 150;
    /// How often a step that has copied ahead is looked at. A plan may have thousands, and wait for minutes.
    private static final long RESTING_MS = 1_000;

    private static final long SHUN_MS = 60_000;
    /// For how long an owner may fail to release before it is evicted. It is less if it says that it cannot.
    private static final long RELEASE_MS = 60_000;

    private static final long TROUBLED_RELEASE_MS = 5_000;

    public enum Phase {
        QUEUED,
        /// The only phase that counts against the pace's limits.
        COPYING,
        READY,
        ASSIGNED,
        ENDED
    }

    /// The phase in which a step that is not yet committed waits, and what for.
    private record Wait(Phase phase, String what) {}

    private final ClusterState cluster;
    private final long planId;
    private final Plan plan;
    private final int index;
    private final Step step;
    private final boolean isInSource;
    private final Lane lane;
    private final Expiry expiry;
    private final Roster roster;
    private final Loads loads;
    private final Clock clock;
    private final long mostAheadMs;
    private final long longestRestMs;
    private final CatchUp catchUp = new CatchUp();
    /// Whether the destination has had more than it could carry, and has yet to show that it can carry this step.
    private boolean lacksCapacity;
    /// Since when the destination is to give the bins only its spare time, or null.
    private @Nullable Long setAsideMs;

    private boolean isGivenUp;

    private Phase phase = Phase.QUEUED;
    /// Whether its plan's time has come for it. Until then it only copies ahead.
    private boolean mayCommit;
    /// Whether its bins have reached the destination in another way, so that it only waits for its time.
    private boolean isEarly;

    private boolean awaitsBudget;
    /// Since when it has had a [LongReplay] before it, or null.
    private @Nullable Long longReplaySinceMs;

    private @Nullable StepProgress lastProgress;
    private long progressRevision;
    private long phaseSinceMs;
    private long advancedMs;
    private String waitingFor = "its turn";
    private @Nullable Member destination;
    private @Nullable Long startedMs;
    private StoredPlan.@Nullable Outcome outcome;

    Move(
            ClusterLedger ledger,
            long planId,
            int index,
            Lane lane,
            Expiry expiry,
            Roster roster,
            Loads loads,
            Clock clock) {
        this.expiry = expiry;
        this.cluster = ledger.state();
        this.mostAheadMs = SourceTime.mostAheadMs(ledger.layout());
        this.longestRestMs = SourceTime.longestRestMs(ledger.layout());
        this.planId = planId;
        this.plan = cluster.plan(planId).plan();
        this.index = index;
        this.step = plan.steps().get(index);
        this.isInSource = ledger.layout().stage(step.lane().stage()).kind() == Stage.Kind.SOURCE;
        this.lane = lane;
        this.roster = roster;
        this.loads = loads;
        this.clock = clock;
    }

    public long planId() {
        return planId;
    }

    int index() {
        return index;
    }

    public Step step() {
        return step;
    }

    Lane lane() {
        return lane;
    }

    public Phase phase() {
        return phase;
    }

    long phaseMs() {
        return clock.nowMs() - phaseSinceMs;
    }

    public String waitingFor() {
        return lacksCapacity() ? "capacity on " + step.to().worker() : waitingFor;
    }

    @Nullable
    Member destination() {
        return destination;
    }

    @Nullable
    public Long startedMs() {
        return startedMs;
    }

    StoredPlan.@Nullable Outcome outcome() {
        return outcome;
    }

    void waitFor(String what) {
        waitingFor = what;
    }

    /// What the destination holds in the lane, whether or not the step has started.
    LaneShare destinationHolding() {
        Member member = destination == null ? roster.find(step.to()) : destination;
        return member == null ? LaneShare.NONE : member.holding(lane.id());
    }

    /// Whether the destination has the bins already.
    boolean hasStandby() {
        Member member = destination == null ? roster.find(step.to()) : destination;
        return member != null && member.followed(lane.id()).warm().containsAll(step.bins());
    }

    /// For how long it has needed a newer checkpoint, or -1 if it needs none. One bin speaks for the step, since a long
    /// queue is looked at often.
    long checkpointWaitMs() {
        int bin = step.bins().firstFrom(0);
        if (lane.ledger().status(bin).pins().size() <= 1
                || destinationHolding().pinned().contains(bin)
                || !LongReplay.awaits(lane, bin)) {
            longReplaySinceMs = null;
            return -1;
        }
        longReplaySinceMs = requireNonNullElse(longReplaySinceMs, clock.nowMs());
        return clock.nowMs() - longReplaySinceMs;
    }

    /// Its bins may belong to two turns.
    boolean awaitsCheckpointTurn() {
        BinSet pinned = destinationHolding().pinned();
        return IntStream.of(step.bins().firstFrom(0), step.bins().end() - 1)
                .anyMatch(bin -> !pinned.contains(bin) && LongReplay.awaitsTurn(lane, bin));
    }

    /// Whether it is ready, and waits for nothing but the budget.
    boolean awaitsBudget() {
        return awaitsBudget;
    }

    void start() {
        destination = roster.find(step.to());
        startedMs = clock.wallMs();
        enter(Phase.COPYING, "the ledger");
    }

    boolean mayCommit() {
        return mayCommit;
    }

    /// Whether it has copied ahead, and has been looked at lately.
    boolean isResting() {
        return !mayCommit && phase == Phase.READY && clock.nowMs() - advancedMs < RESTING_MS;
    }

    /// How far its source lags if that is overloaded, or else 0.
    long sourceLagMs() {
        Member source = roster.find(step.from());
        return source == null ? 0 : loads.overloadLagMs(source);
    }

    void allowCommit() {
        mayCommit = true;
    }

    /// Goes on from where an earlier leader left it, if that one had committed it. Returns whether it had.
    boolean resume() {
        Transfer.Cause cause = progress().cause();
        if (cause != null) {
            startedMs = cause.startedMs();
            mayCommit = true;
            enter(Phase.ASSIGNED, "the ledger");
        }
        return cause != null;
    }

    private StepProgress progress() {
        if (lastProgress == null || progressRevision != lane.revision()) {
            lastProgress = new StepProgress(lane.ledger(), cluster.plan(planId), index);
            progressRevision = lane.revision();
        }
        return lastProgress;
    }

    private void enter(Phase next, String what) {
        phaseSinceMs = next == phase ? phaseSinceMs : clock.nowMs();
        phase = next;
        waitingFor = what;
    }

    /// Goes on as far as it can. The lane must be settled.
    ///
    /// @param mayEvict whether an owner that does not release is itself to blame
    /// @param budgetWait what the budget has its handoff wait for, or null
    /// @param rivals the steps under way, whose earlier times for the same bins go first
    void advance(Predicate<Member> mayEvict, @Nullable String budgetWait, List<Move> rivals) {
        awaitsBudget = false;
        advancedMs = clock.nowMs();
        StepProgress progress = progress();
        BinSet awaited = progress.awaited();
        BinSet remaining = progress.cause() == null ? remaining(awaited.union(progress.arrived())) : BinSet.EMPTY;
        isEarly = remaining.isEmpty()
                && progress.cause() == null
                && (isOrderedForLater() || (isScheduled() && !progress.arrived().isEmpty()));
        if (!remaining.isEmpty()) {
            prepare(remaining, budgetWait, rivals);
        } else if (isEarly) {
            enter(Phase.READY, "its time, in case its bins leave " + step.to().worker() + " before then");
        } else if (!awaited.isEmpty()) {
            await(awaited, mayEvict);
        } else if (!progress.arrived().isEmpty()) {
            complete(progress);
        } else {
            rollBack(whyLeft(step, progress.lost()));
        }
    }

    private boolean isScheduled() {
        StoredPlan stored = cluster.plan(planId);
        return stored.state() != Plan.State.CANCELLED && clock.wallMs() < stored.startAtMs();
    }

    /// Whether an operator has said where the bins are to be at a time that has yet to come.
    private boolean isOrderedForLater() {
        return plan.kind() == Plan.Kind.MOVE
                && cluster.plan(planId).state() != Plan.State.CANCELLED
                && (!mayCommit || clock.wallMs() < plan.plannedMs());
    }

    public static String whyLeft(Step step, boolean destinationLost) {
        return destinationLost ? step.to().worker() + " was evicted" : "the bins have gone to another worker";
    }

    /// Bins that have left the source some other way are no longer the step's, unless an operator named them.
    private BinSet remaining(BinSet given) {
        if (plan.kind() == Plan.Kind.MOVE) {
            return step.bins().minus(given);
        }
        return lane.holders().stream()
                .filter(holder -> holder.slot().equals(step.from()))
                .map(holder -> holder.holding(lane.id()).newest().intersect(step.bins()))
                .reduce(BinSet.EMPTY, BinSet::union);
    }

    private void prepare(BinSet bins, @Nullable String budgetWait, List<Move> rivals) {
        Member to = destination;
        if (to == null) {
            rollBack(step.to() + " is not running");
            return;
        }
        Member.Trouble trouble = to.trouble(lane.id(), bins);
        BinSet unfollowed = bins.minus(to.holding(lane.id()).pinned());
        Followed followed = to.followed(lane.id());
        boolean isReady = followed.ready().containsAll(bins);
        catchUp.observe(
                isReady || setAsideMs != null || !unfollowed.isEmpty() || !roster.isResponsive(to)
                        ? null
                        : followed.behindMs(),
                clock.nowMs());
        lacksCapacity &= !isReady || loads.isLosingGround(to);
        String reason = reasonToGiveUp(bins, to, followed, trouble);
        if (reason != null) {
            rollBack(reason);
            return;
        }
        Wait wait = waitForDestination(bins, unfollowed, to, followed, trouble);
        if (wait == null) {
            wait = waitForTurn(bins, to, budgetWait, rivals);
        }
        if (wait == null) {
            commit(bins, to);
        } else {
            enter(wait.phase(), wait.what());
        }
    }

    /// Why the step is to be rolled back, or null. A destination that cannot take the bins is also shunned.
    private @Nullable String reasonToGiveUp(
            BinSet bins, Member to, Followed followed, Member.@Nullable Trouble trouble) {
        if (cluster.plan(planId).state() == Plan.State.CANCELLED) {
            return "the plan was cancelled";
        } else if (to.isDoomed() || (!roster.isAlive(to) && to.holdings().isEmpty())) {
            return to.worker() + " is gone";
        } else if (roster.isEmptying(to)) {
            return to.worker() + " is being emptied";
        } else if (trouble != null && Math.min(phaseMs(), clock.nowMs() - trouble.sinceMs()) > TROUBLE_MS) {
            to.shunUntil(clock.nowMs() + SHUN_MS);
            return to.worker() + " cannot take the bins: " + trouble.text();
        } else if (isOptional() && destinationLagMs(to) > sourceLagMs()) {
            return to.worker() + " is overloaded";
        } else if (isOptional() && roster.isDemoted(to)) {
            return to.worker() + " is slow";
        } else if ((isOptional() && lacksCapacity && catchUp.hasStalled(clock.nowMs())) || isMisjudged(followed)) {
            return to.worker() + " cannot keep up with the bins";
        } else if (isGivenUp) {
            return whyDetoured();
        } else if (isHeldUpTooLong(bins)) {
            return "an earlier move of its bins had not ended in time";
        }
        return null;
    }

    /// What the destination has yet to do, or null. It is told to follow the bins, or to set them aside, if need be.
    private @Nullable Wait waitForDestination(
            BinSet bins, BinSet unfollowed, Member to, Followed followed, Member.@Nullable Trouble trouble) {
        if (!unfollowed.isEmpty()) {
            lane.follow(unfollowed, to);
            return new Wait(Phase.COPYING, to.worker() + " to start copying");
        } else if (trouble != null) {
            return new Wait(Phase.COPYING, to.worker() + ", which reports: " + trouble.text());
        } else if (setAsideMs != null || isTooMuchFor(to)) {
            lacksCapacity = true;
            setAsideMs = requireNonNullElse(setAsideMs, clock.nowMs());
            return new Wait(Phase.COPYING, waitingFor);
        } else if (!(followed.ready().containsAll(bins) || isNearEnough(followed) || isLevelStandby(bins, followed))
                || wouldSetBack(bins, followed)
                || !roster.isResponsive(to)) {
            long missingMb = Math.ceilDiv(followed.missingBytes(), 1 << 20);
            return new Wait(
                    Phase.COPYING, to.worker() + (missingMb > 0 ? " to copy " + missingMb + " MiB" : " to catch up"));
        }
        return null;
    }

    /// What keeps bins that have been copied from being assigned now, or null.
    private @Nullable Wait waitForTurn(BinSet bins, Member to, @Nullable String budgetWait, List<Move> rivals) {
        if (!mayCommit || isPausedBeforeItsTime()) {
            return new Wait(Phase.READY, whyNotDue() + ", with its bins copied");
        } else if (!isTimeToAssign()) {
            return new Wait(Phase.READY, "its planned time, " + Instant.ofEpochMilli(plan.plannedMs()));
        } else if (bins.stream().anyMatch(this::isChangingHands)) {
            return new Wait(Phase.READY, "an earlier handoff or takeover of its bins");
        } else if (rivals.stream().anyMatch(this::comesAfter)) {
            return new Wait(Phase.READY, "a move of its bins at an earlier time");
        } else if (budgetWait != null && plan.plannedMs() == Tenure.AT_ONCE) {
            awaitsBudget = true;
            return new Wait(Phase.READY, budgetWait);
        } else if (loads.isLosingGround(to) && plan.plannedMs() == Tenure.AT_ONCE) {
            return new Wait(Phase.COPYING, to.worker() + " to catch up");
        }
        return null;
    }

    /// The autopilot chooses standbys by figures that are some seconds old, and chooses again if one gets no nearer.
    private boolean isMisjudged(Followed followed) {
        return isForSurge()
                && phase == Phase.COPYING
                && phaseMs() > MISJUDGED_MS
                && followed.behindMs() != null
                && !catchUp.isGaining();
    }

    private void commit(BinSet bins, Member to) {
        String expired = isOptional() ? expiry.of(cluster.plan(planId), step, bins.size(), clock.wallMs()) : null;
        if (expired != null) {
            rollBack(expired);
            return;
        }
        lacksCapacity = false;
        lane.assign(bins, to, handoffMs(), new Transfer.Cause(planId, index, requireNonNull(startedMs)));
        enter(Phase.ASSIGNED, step.from().worker() + " to release the bins");
    }

    /// A hot or slow owner would take long to come to the handoff's record, and its bins' output waits meanwhile.
    private long handoffMs() {
        Member source = roster.find(step.from());
        boolean isSlow = plan.kind() == Plan.Kind.RELIEF && source != null && roster.isDemoted(source);
        return isSlow || isForSurge() ? Tenure.PASSED : plan.plannedMs();
    }

    /// A pause lets the steps under way finish, but one with a named time only waits until it is committed.
    private boolean isPausedBeforeItsTime() {
        return plan.plannedMs() != Tenure.AT_ONCE && cluster.plan(planId).state() == Plan.State.PAUSED;
    }

    /// An earlier handoff may wait for as long as a bridge's time rests. Time then leaps, past this step's as well.
    private boolean isHeldUpTooLong(BinSet bins) {
        return longestRestMs > 0
                && plan.plannedMs() != Tenure.AT_ONCE
                && mayCommit
                && !isPausedBeforeItsTime()
                && clock.wallMs() > plan.plannedMs() - LEAST_LEAD_MS
                && bins.stream().anyMatch(this::isInEarlierStep);
    }

    private boolean isTimeToAssign() {
        return clock.wallMs() >= plan.plannedMs() - LEAD_MS - mostAheadMs;
    }

    /// A step whose time has passed, perhaps because it is stuck, holds up no other.
    private boolean comesAfter(Move other) {
        boolean isAtOnce = plan.plannedMs() == Tenure.AT_ONCE;
        boolean isEarlier = other.plan.plannedMs() < plan.plannedMs();
        return other.lane == lane
                && (other.phase == Phase.COPYING || other.phase == Phase.READY)
                && ((isEarlier && clock.wallMs() < other.plan.plannedMs())
                        || ((isEarlier || isAtOnce) && other.keepsItsBins()))
                && !other.step.bins().intersect(step.bins()).isEmpty();
    }

    /// From when it would have assigned them, there is no time to bring them back.
    private boolean keepsItsBins() {
        return isEarly && mayCommit && isTimeToAssign();
    }

    /// An overloaded owner releases where it stands, so a follower that went on to the lane's end would compute output
    /// only to drop it. Handing over now at most doubles the lag, which is shrinking.
    private boolean isNearEnough(Followed followed) {
        Long behindMs = followed.behindMs();
        return behindMs != null
                && behindMs < 2 * sourceLagMs()
                && catchUp.isGaining()
                && followed.outdated().intersect(step.bins()).isEmpty();
    }

    /// A standby that has only just kept up with a hot owner's events would show nothing more by catching up, and the
    /// owner's queue would grow meanwhile.
    private boolean isLevelStandby(BinSet bins, Followed followed) {
        Long behindMs = followed.behindMs();
        return isForSurge()
                && isInSource
                && behindMs != null
                && Math.max(behindMs, followed.standbyBehindMs()) <= LEVEL_MS
                && followed.warm().containsAll(bins)
                && followed.outdated().intersect(bins).isEmpty();
    }

    /// Whether it hands a hot writer's bins to their standby.
    private boolean isForSurge() {
        return plan.kind() == Plan.Kind.AUTOPILOT && step.toStandby();
    }

    /// Whether a follower in a long backlog has yet to reach what has been sent. A replay gets no checkpoint, so bins
    /// that were handed on amid each one would begin at the same place for ever.
    private boolean wouldSetBack(BinSet bins, Followed followed) {
        Long behindMs = followed.behindMs();
        if (behindMs == null || behindMs <= LONG_BACKLOG_MS) {
            return false;
        }
        Marks marks = lane.ledger().marks();
        long reachedMs = clock.wallMs() - behindMs + Followed.WARM_MS;
        return bins.stream().anyMatch(bin -> marks.place(bin) != null && marks.timeMs(bin) > reachedMs);
    }

    /// A follower does nearly all of an owner's work, so following is the test of what a destination can carry.
    private boolean isTooMuchFor(Member to) {
        return (loads.overloadLagMs(to) > 0 && loads.isLosingGround(to)) || catchUp.hasStalled(clock.nowMs());
    }

    boolean lacksCapacity() {
        return lacksCapacity && phase == Phase.COPYING;
    }

    /// Whether the leader would plan its bins again at once if it were rolled back.
    boolean mayDetour() {
        Member source = roster.find(step.from());
        return (plan.kind() == Plan.Kind.DRAIN || plan.kind() == Plan.Kind.LEAVE)
                && cluster.plan(planId).isDue(clock.wallMs())
                && source != null
                && roster.isEmptying(source);
    }

    /// Has it rolled back at its next turn, unless it is committed. See [Detours].
    void giveUp() {
        isGivenUp = true;
    }

    boolean isGivenUp() {
        return isGivenUp;
    }

    void detour() {
        rollBack(whyDetoured());
    }

    private String whyDetoured() {
        return step.to().worker() + " has no capacity for the bins";
    }

    boolean isSetAside() {
        return setAsideMs != null && phase == Phase.COPYING;
    }

    long setAsideMs() {
        return requireNonNull(setAsideMs);
    }

    /// Has the destination catch up with the bins again, if it keeps up with its own. Returns whether it does.
    ///
    /// @param isAlone whether no other step is catching up there; otherwise only warm bins go on
    boolean tryAgain(boolean isAlone) {
        if (!(isAlone || hasStandby()) || loads.isLosingGround(requireNonNull(destination))) {
            return false;
        }
        setAsideMs = null;
        catchUp.restart();
        return true;
    }

    /// Whether it only evens out load.
    private boolean isOptional() {
        return switch (plan.kind()) {
            case REBALANCE, AUTOPILOT, FORECAST, DAILY -> true;
            case DRAIN, LEAVE, RELIEF, MOVE -> false;
        };
    }

    /// How far the destination lags if it is overloaded and has kept the step waiting, or else 0.
    private long destinationLagMs(Member to) {
        return phase == Phase.COPYING && phaseMs() > OVERLOAD_MS ? loads.overloadLagMs(to) : 0;
    }

    String whyNotDue() {
        return cluster.plan(planId).state() == Plan.State.PAUSED ? "the plan to be resumed" : "the plan's start time";
    }

    private boolean isChangingHands(int bin) {
        return lane.ledger().status(bin).tenures().size() != 1 || isInEarlierStep(bin);
    }

    /// The lane's ledger keeps one transfer for each bin, which is needed until that step's end has been recorded.
    private boolean isInEarlierStep(int bin) {
        Transfer last = lane.ledger().transfer(bin);
        if (last == null || !cluster.isPending(last.cause().plan(), last.cause().step())) {
            return false;
        }
        // A plan that was made before this lane's ledger had been read may have the number of a lost one.
        List<Step> steps = cluster.plan(last.cause().plan()).plan().steps();
        int named = last.cause().step();
        return named < steps.size() && steps.get(named).lane().equals(lane.id());
    }

    private void await(BinSet awaited, Predicate<Member> mayEvict) {
        BinSet unreleased = BinSet.of(awaited.stream().filter(lane.ledger()::hasCut));
        enter(
                Phase.ASSIGNED,
                unreleased.isEmpty()
                        ? step.to().worker() + " to find where the output stopped"
                        : step.from().worker() + " to release the bins");
        long overdueMs = Math.min(phaseMs(), clock.wallMs() - plan.plannedMs());
        if (overdueMs <= TROUBLED_RELEASE_MS + longestRestMs) {
            return;
        }
        for (Member owner : lane.holders()) {
            LaneShare holding = owner.holding(lane.id());
            BinSet kept = holding.head().intersect(awaited).minus(holding.newest());
            if (!kept.isEmpty()
                    && (overdueMs > RELEASE_MS || owner.trouble(lane.id(), kept) != null)
                    && mayEvict.test(owner)) {
                roster.doom(owner, "it does not release bins " + kept + " of lane " + lane.id());
            }
        }
    }

    private void complete(StepProgress progress) {
        BinSet rest = step.bins().minus(progress.arrived());
        end(new StoredPlan.Outcome(
                Step.State.COMPLETED,
                plannedMs(progress.agreedMs()),
                progress.cutMs(),
                progress.fellBack(),
                startedMs,
                clock.wallMs(),
                progress.takenOver() ? "completed by a takeover" : "",
                rest.isEmpty() ? null : rest,
                progress.lost(),
                progress.isCertain()));
    }

    void rollBack(String reason) {
        end(StoredPlan.Outcome.unmoved(Step.State.ROLLED_BACK, plannedMs(0), startedMs, clock.wallMs(), reason));
    }

    private @Nullable Long plannedMs(long agreedMs) {
        long timeMs = plan.plannedMs() == Tenure.AT_ONCE ? agreedMs : plan.plannedMs();
        return timeMs == 0 ? null : timeMs;
    }

    private void end(StoredPlan.Outcome ended) {
        outcome = ended;
        enter(Phase.ENDED, "its end to be recorded");
    }
}
