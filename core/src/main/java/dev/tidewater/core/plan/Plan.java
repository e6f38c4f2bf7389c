package dev.tidewater.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Steps that were planned together, most urgent first.
///
/// @param subject the workers that it empties or fills, in words
/// @param reason why the leader made it unasked, in words, or else null
/// @param plannedMs the logical time of every step's handoff, or 0 for as soon as each is ready
/// @param loads of the workers that it changes
public record Plan(
        Kind kind,
        String subject,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String reason,
        long createdMs,
        long plannedMs,
        List<Step> steps,
        List<LoadChange> loads) {
    /// What a plan is for.
    public enum Kind {
        REBALANCE,
        /// Takes the excess off hot workers.
        AUTOPILOT,
        /// Takes bins off workers that the next hour is expected to make hot.
        FORECAST,
        /// One day's rebalance of a schedule, which is its subject.
        DAILY,
        /// Empties a worker that an operator has drained.
        DRAIN,
        /// Empties a worker that wants to stop.
        LEAVE,
        /// Takes bins from a worker that is slow, or on which they cannot make progress.
        RELIEF,
        /// Moves the bins that an operator has named.
        MOVE
    }

    /// Where a plan is in its life.
    public enum State {
        /// A dry run, which only the leader remembers.
        PREVIEW,
        /// Stored, and waiting to be applied.
        SAVED,
        /// Applied, though its start time may be yet to come.
        RUNNING,
        /// Starts no further steps.
        PAUSED,
        /// Rolls back each step that has not been assigned.
        CANCELLED,
        /// Every step has completed or rolled back.
        FINISHED
    }

    /// What a worker holds.
    ///
    /// @param busy the share of its threads' time that the bins take
    public record Load(int bins, long stateBytes, double busy) {}

    /// What a plan is expected to do to a worker.
    public record LoadChange(String worker, Load before, Load after) {}
}
