package dev.tidewater.core.coordinator.view;

import dev.tidewater.core.plan.Plan;
import java.util.List;

/// A plan and its progress. It is over when no step is pending.
///
/// @param id 0 for a plan that was not stored: a dry run, or one with nothing to move
/// @param startAtMs the wall-clock time before which no step starts, or 0
/// @param plannedMs the logical time of its handoffs, or 0 for as soon as each is ready
/// @param bytesDone in steps that are no longer pending
/// @param expectedMs how long the pending steps should take at the present pace
public record PlanView(
        long id,
        Plan.Kind kind,
        String subject,
        Plan.State state,
        long createdMs,
        long startAtMs,
        long plannedMs,
        int bins,
        long bytes,
        long bytesDone,
        long expectedMs,
        int stepsPending,
        int stepsCompleted,
        int stepsRolledBack,
        List<Plan.LoadChange> loads,
        List<MoveView> steps) {}
