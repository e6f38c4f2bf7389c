package dev.tidewater.core.coordinator;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.message.WorkerMessage.Followed;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Step;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/// One pending step: follow, wait until the destination is ready, assign, and wait for the release.
///
/// It judges how far it has got from the lane's ledger, so a new leader carries on where the old one stopped.
final class Move {
    /// How long before a planned time the bins are assigned. Until then the step can still be cancelled.
    private static final long LEAD_MS = 500;
    /// For how long a destination may report a problem with the bins before the step is rolled back.
    private static final long TROUBLE_MS = 10_000;

    private static final long SHUN_MS = 60_000;
    /// For how long an owner may fail to release before it is evicted. It is less if it says that it cannot.
    private static final long RELEASE_MS = 60_000;

    private static final long TROUBLED_RELEASE_MS = 5_000;

    enum Phase {
        QUEUED,
        /// The only phase that counts against the pace's limits.
        COPYING,
        READY,
        ASSIGNED,
        ENDED
    }

    private final long planId;
    private final Plan plan;
    private final int index;
    private final Step step;
    private final Lane lane;
    private final Roster roster;
    private final Clock clock;
    private Phase phase = Phase.QUEUED;
    private long phaseSinceMs;
    private String waitingFor = "its turn";
    private @Nullable Member destination;
    private @Nullable Long startedMs;
    private StoredPlan.@Nullable Outcome outcome;
    /// The bins that it has seen waiting for their release, and those that it has seen released.
    private BinSet awaited = BinSet.EMPTY;

    private BinSet released = BinSet.EMPTY;
    private long agreedMs;
    private long cutMs;
    private long firstCutMs = Long.MAX_VALUE;
    private boolean fellBack;
    /// Whether it has seen bins at the destination that no release had brought there.
    private boolean sawTakeover;

    Move(StoredPlan stored, int index, Lane lane, Roster roster, Clock clock) {
        this.planId = stored.id();
        this.plan = stored.plan();
        this.index = index;
        this.step = plan.steps().get(index);
        this.lane = lane;
        this.roster = roster;
        this.clock = clock;
    }

    long planId() {
        return planId;
    }

    int index() {
        return index;
    }

    Step step() {
        return step;
    }

    Lane lane() {
        return lane;
    }

    Phase phase() {
        return phase;
    }

    long phaseMs() {
        return clock.nowMs() - phaseSinceMs;
    }

    String waitingFor() {
        return waitingFor;
    }

    @Nullable
    Member destination() {
        return destination;
    }

    @Nullable
    Long startedMs() {
        return startedMs;
    }

    StoredPlan.@Nullable Outcome outcome() {
        return outcome;
    }

    void waitFor(String what) {
        waitingFor = what;
    }

    /// What the destination holds in the lane, whether or not the step has started.
    Portion destinationHolding() {
        Member member = destination == null ? roster.find(step.to()) : destination;
        return member == null ? Portion.NONE : member.holding(lane.id());
    }

    void start() {
        destination = roster.find(step.to());
        startedMs = clock.wallMs();
        enter(Phase.COPYING, "the ledger");
    }

    private void enter(Phase next, String what) {
        phaseSinceMs = next == phase ? phaseSinceMs : clock.nowMs();
        phase = next;
        waitingFor = what;
    }

    /// Goes on as far as it can. The lane must be settled.
    ///
    /// @param mayEvict whether an owner that does not release is itself to blame
    void advance(boolean cancelled, boolean mayEvict) {
        Member to = destination;
        if (to == null) {
            rollBack(step.to() + " is not running");
            return;
        }
        BinSet arrived = to.holding(lane.id()).newest().intersect(step.bins());
        BinSet remaining = phase == Phase.ASSIGNED ? BinSet.EMPTY : remaining(arrived);
        if (!remaining.isEmpty()) {
            prepare(to, remaining, cancelled);
        } else if (!arrived.isEmpty() && !to.isDoomed()) {
            awaitRelease(to, arrived, mayEvict);
        } else if (!released.isEmpty()) {
            complete(released);
        } else {
            rollBack(to.isDoomed() ? to.worker() + " was evicted" : "the bins have gone to another worker");
        }
    }

    /// Bins that have left the source some other way are no longer the step's, unless an operator named them.
    private BinSet remaining(BinSet arrived) {
        if (plan.kind() == Plan.Kind.MOVE) {
            return step.bins().minus(arrived);
        }
        return lane.holders().stream()
                .filter(holder -> holder.slot().equals(step.from()))
                .map(holder -> holder.holding(lane.id()).newest().intersect(step.bins()))
                .reduce(BinSet.EMPTY, BinSet::union);
    }

    private void prepare(Member to, BinSet bins, boolean cancelled) {
        Member.Trouble trouble = to.trouble(lane.id(), bins);
        BinSet unfollowed = bins.minus(to.holding(lane.id()).pinned());
        Followed followed = to.followed(lane.id());
        if (cancelled) {
            rollBack("the plan was cancelled");
        } else if (to.isDoomed() || (!roster.isAlive(to) && to.holdings().isEmpty())) {
            rollBack(to.worker() + " is gone");
        } else if (roster.isEmptying(to)) {
            rollBack(to.worker() + " is being emptied");
        } else if (trouble != null && Math.min(phaseMs(), clock.nowMs() - trouble.sinceMs()) > TROUBLE_MS) {
            to.shunUntil(clock.nowMs() + SHUN_MS);
            rollBack(to.worker() + " cannot take the bins: " + trouble.text());
        } else if (!unfollowed.isEmpty()) {
            lane.follow(unfollowed, to);
            enter(Phase.COPYING, to.worker() + " to start copying");
        } else if (trouble != null) {
            enter(Phase.COPYING, to.worker() + ", which reports: " + trouble.text());
        } else if (!followed.ready().containsAll(bins) || !roster.isResponsive(to)) {
            long missingMb = Math.ceilDiv(followed.missingBytes(), 1 << 20);
            enter(Phase.COPYING, to.worker() + (missingMb > 0 ? " to copy " + missingMb + " MiB" : " to catch up"));
        } else if (clock.wallMs() < plan.plannedMs() - LEAD_MS) {
            enter(Phase.READY, "its planned time, " + Instant.ofEpochMilli(plan.plannedMs()));
        } else if (bins.stream()
                .anyMatch(bin -> lane.ledger().status(bin).tenures().size() != 1)) {
            enter(Phase.READY, "an earlier handoff or takeover of its bins");
        } else {
            lane.assign(bins, to, plan.plannedMs());
            awaited = bins;
            enter(Phase.ASSIGNED, step.from().worker() + " to release the bins");
        }
    }

    private void awaitRelease(Member to, BinSet arrived, boolean mayEvict) {
        BinSet unreleased = arrived.minus(to.holding(lane.id()).head());
        if (unreleased.isEmpty() && lane.hasStarted(arrived)) {
            arrived.stream().forEach(this::noteCut);
            complete(arrived.union(released));
            return;
        }
        awaited = awaited.union(unreleased);
        sawTakeover |= unreleased.isEmpty();
        enter(
                Phase.ASSIGNED,
                unreleased.isEmpty()
                        ? to.worker() + " to find where the output stopped"
                        : step.from().worker() + " to release the bins");
        long overdueMs = Math.min(phaseMs(), clock.wallMs() - plan.plannedMs());
        if (!mayEvict || overdueMs <= TROUBLED_RELEASE_MS) {
            return;
        }
        for (Member owner : lane.holders()) {
            BinSet kept = owner.holding(lane.id()).head().intersect(unreleased);
            if (!kept.isEmpty() && (overdueMs > RELEASE_MS || owner.trouble(lane.id(), kept) != null)) {
                roster.doom(owner, "it does not release bins " + kept + " of lane " + lane.id());
            }
        }
    }

    /// To be called right after the ledger has applied a release of these bins.
    void onReleased(BinSet bins, long theirAgreedMs) {
        BinSet own = bins.intersect(awaited).minus(released);
        if (!own.isEmpty()) {
            released = released.union(own);
            agreedMs = Math.max(agreedMs, theirAgreedMs);
            long expectedMs = plan.plannedMs() == Tenure.AT_ONCE ? theirAgreedMs : plan.plannedMs();
            for (int bin : own.toArray()) {
                fellBack |= noteCut(bin) != expectedMs;
            }
        }
    }

    private long noteCut(int bin) {
        long timeMs = requireNonNull(lane.ledger().cut(bin)).timeMs();
        cutMs = Math.max(cutMs, timeMs);
        firstCutMs = Math.min(firstCutMs, timeMs);
        return timeMs;
    }

    private void complete(BinSet moved) {
        BinSet rest = step.bins().minus(moved);
        boolean takenOver = sawTakeover || !released.containsAll(awaited);
        end(
                Step.State.COMPLETED,
                cutMs,
                fellBack || takenOver || firstCutMs < cutMs,
                takenOver ? "completed by a takeover" : "",
                rest.isEmpty() ? null : rest);
    }

    void rollBack(String reason) {
        end(Step.State.ROLLED_BACK, null, false, reason, null);
    }

    private void end(Step.State state, @Nullable Long cut, boolean late, String detail, @Nullable BinSet leftBehind) {
        long plannedMs = plan.plannedMs() == Tenure.AT_ONCE ? agreedMs : plan.plannedMs();
        outcome = new StoredPlan.Outcome(
                state, plannedMs == 0 ? null : plannedMs, cut, late, startedMs, clock.wallMs(), detail, leftBehind);
        enter(Phase.ENDED, "its end to be recorded");
    }
}
