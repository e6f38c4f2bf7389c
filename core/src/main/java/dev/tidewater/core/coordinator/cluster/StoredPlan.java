package dev.tidewater.core.coordinator.cluster;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Step;
import java.util.SortedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A plan as the cluster's ledger has it. How far a pending step has got is in its lane's ledger alone.
///
/// @param outcomes of the steps that have ended, by index; [ClusterState] adds to it
public record StoredPlan(long id, Plan plan, Plan.State state, long startAtMs, SortedMap<Integer, Outcome> outcomes) {
    /// How a step ended. The fields are those of [dev.tidewater.core.coordinator.view.MoveView].
    ///
    /// @param leftBehind the bins that a completed step did not bring to its destination, or null if there are none
    /// @param destinationLost whether they were left because the destination was evicted
    public record Outcome(
            Step.State state,
            @Nullable Long plannedMs,
            @Nullable Long cutMs,
            boolean fellBack,
            @Nullable Long startedMs,
            long endedMs,
            String detail,
            @Nullable BinSet leftBehind,
            boolean destinationLost,
            boolean certain) {
        /// Of a step that is pending, or has rolled back.
        public static Outcome unmoved(
                Step.State state, @Nullable Long plannedMs, @Nullable Long startedMs, long endedMs, String detail) {
            return new Outcome(state, plannedMs, null, false, startedMs, endedMs, detail, null, false, true);
        }

        public boolean movedAll() {
            return state == Step.State.COMPLETED && leftBehind == null;
        }
    }

    public int pendingSteps() {
        return plan.steps().size() - outcomes.size();
    }

    /// The steps that have not ended.
    public Stream<Step> pending() {
        return IntStream.range(0, plan.steps().size())
                .filter(index -> !outcomes.containsKey(index))
                .mapToObj(plan.steps()::get);
    }

    public boolean isApplied() {
        return state != Plan.State.SAVED && state != Plan.State.PREVIEW;
    }

    /// The time before which it hands no bin over.
    public long dueMs() {
        return Math.max(startAtMs, plan.plannedMs());
    }

    /// Whether it is to hand bins over, but only after a time.
    public boolean isScheduledAfter(long wallMs) {
        return isApplied() && state != Plan.State.CANCELLED && pendingSteps() > 0 && dueMs() > wallMs;
    }

    /// Whether its steps may start.
    public boolean isDue(long wallMs) {
        return state == Plan.State.RUNNING && wallMs >= startAtMs;
    }

    /// Whether it was cancelled before its time, or before any step began. Steps may copy ahead of that time.
    public boolean wasCalledOff() {
        return state == Plan.State.CANCELLED
                && outcomes.values().stream().allMatch(step -> step.startedMs() == null || step.endedMs() < dueMs());
    }

    /// Whether it was emptying a worker when it was paused. No plan that is made unasked takes over its bins.
    public boolean isPausedDrain() {
        return state == Plan.State.PAUSED && (plan.kind() == Plan.Kind.DRAIN || plan.kind() == Plan.Kind.LEAVE);
    }

    StoredPlan with(Plan.State newState, long newStartAtMs) {
        return new StoredPlan(id, plan, newState, newStartAtMs, outcomes);
    }
}
