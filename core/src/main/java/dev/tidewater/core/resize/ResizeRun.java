package dev.tidewater.core.resize;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Takeover;
import org.jspecify.annotations.Nullable;

/// A resize that was asked for, and what has become of it.
///
/// @param incarnation the successor's. No two runs of a job have the same.
/// @param savedMs the time of its savepoint, once that is whole
/// @param pause the one that stands, if any
/// @param lastPause the highest id that any has had
/// @param takeover null unless that is decided
/// @param reason why it has failed, or else why its last step has to be done again
/// @param spares how many of the next incarnations were free too, so that the leader may begin again with one
public record ResizeRun(
        int incarnation,
        Sizes sizes,
        State state,
        long savedMs,
        @Nullable Pause pause,
        long lastPause,
        @Nullable Takeover takeover,
        @Nullable String reason,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int spares) {

    public enum State {
        SAVING,

        /// The leader writes the successor's first checkpoints, and adds it to the job's record.
        DIVIDING,

        /// The successor runs in silence.
        FOLLOWING,

        /// The former layout has stopped for good.
        DECIDED,

        /// Only the successor says so, once it has the output.
        DONE,
        FAILED
    }

    public static ResizeRun of(int incarnation, Sizes sizes, State state, long lastPause) {
        return new ResizeRun(incarnation, sizes, state, 0, null, lastPause, null, null, 0);
    }

    public ResizeRun withSpares(int count) {
        return new ResizeRun(incarnation, sizes, state, savedMs, pause, lastPause, takeover, reason, count);
    }

    /// The same resize from its beginning, with the next of its spare incarnations.
    public ResizeRun again(String why) {
        return new ResizeRun(incarnation + 1, sizes, State.SAVING, 0, null, lastPause, null, why, spares - 1);
    }

    /// That of its savepoint.
    public String url() {
        return SaveOrder.RESIZE + incarnation;
    }

    /// Any pause ends with this.
    public ResizeRun in(State next, @Nullable String why) {
        return new ResizeRun(incarnation, sizes, next, savedMs, null, lastPause, null, why, spares);
    }

    public ResizeRun savedAt(long timeMs) {
        return new ResizeRun(incarnation, sizes, State.DIVIDING, timeMs, null, lastPause, null, null, spares);
    }

    public ResizeRun pausing(Pause next) {
        return new ResizeRun(incarnation, sizes, state, savedMs, next, next.id(), null, reason, spares);
    }

    public ResizeRun decided(Takeover agreed) {
        return new ResizeRun(incarnation, sizes, State.DECIDED, savedMs, pause, lastPause, agreed, null, 0);
    }
}
