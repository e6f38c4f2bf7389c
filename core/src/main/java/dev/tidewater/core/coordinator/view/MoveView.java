package dev.tidewater.core.coordinator.view;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.plan.Step;
import org.jspecify.annotations.Nullable;

/// One step of a plan.
///
/// @param bins by their numbers within the stage
/// @param plannedMs the logical time of the handoff: the operator's, or else the one that the workers agreed on, once
///     they have
/// @param cutMs the logical time at which the last of the bins changed owner
/// @param fellBack whether any bin was cut at another time than the planned one
/// @param startedMs the wall-clock time at which the destination was told to follow
/// @param detail what a pending step waits for, or why a step was rolled back
/// @param certain false if a release before 0.4.0 recorded the result, or left out how the bins arrived
public record MoveView(
        long plan,
        int step,
        int stage,
        int lane,
        BinSet bins,
        String from,
        String to,
        long bytes,
        Step.State state,
        @Nullable Long plannedMs,
        @Nullable Long cutMs,
        boolean fellBack,
        @Nullable Long startedMs,
        @Nullable Long endedMs,
        String detail,
        boolean certain) {}
