package dev.tidewater.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/// An operator has set the job's time back to the present.
///
/// @param reach null if that is not known, as before format 6
public record SetBack(
        long presentMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Reach reach) {
    /// What the leap covered.
    ///
    /// @param endMs the earliest time at which its input counts again, unless that keeps its stamp
    /// @param furthestMs the time of the lane that was furthest ahead
    /// @param wasShort whether the present is known to have reached the leap's first stamps, so that those stay
    public record Reach(long endMs, long furthestMs, boolean wasShort) {}
}
