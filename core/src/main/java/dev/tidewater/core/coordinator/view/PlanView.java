package dev.tidewater.core.coordinator.view;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A plan and its progress. It is over when no step is pending.
///
/// @param id 0 for a plan that was not stored: a dry run, or one with nothing to move
/// @param preview of a dry run, the id by which that very plan can be applied; otherwise null
/// @param reason why the leader made it unasked, or else null
/// @param startAtMs the wall-clock time before which no bin is handed over, or 0
/// @param plannedMs the logical time of its handoffs, or 0 for as soon as each is ready
/// @param copyBytes of those `bytes`, the ones that their destinations did not have when it was made
/// @param bytesDone in steps that are no longer pending
/// @param expectedMs how long the pending steps should take at the present pace
/// @param warnings about workers that it would leave with too much to do, and in a dry run about scheduled plans
public record PlanView(
        long id,
        @Nullable String preview,
        Plan.Kind kind,
        String subject,
        @Nullable String reason,
        Plan.State state,
        long createdMs,
        long startAtMs,
        long plannedMs,
        int bins,
        long bytes,
        long copyBytes,
        long bytesDone,
        long expectedMs,
        int stepsPending,
        int stepsCompleted,
        int stepsRolledBack,
        List<Plan.LoadChange> loads,
        List<String> warnings,
        List<MoveView> steps) {
    public PlanView {
        warnings = requireNonNullElse(warnings, List.of()); // A leader of an earlier release sends none.
    }
}
