package dev.tidewater.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.log.Landmark;
import org.jspecify.annotations.Nullable;

/// Where a savepoint's time falls in a lane.
///
/// @param resumeOffset in a source, the first record that counts at that time or later. The savepoint has the effect of
///     every producer's record before it, also of those that were misplaced, and of none from there on.
/// @param readOffset the first record that had not been read. A lane that waits for others reads ahead of its time,
///     and has rejected or forwarded the records in between that were not for it.
/// @param version the one that was in force just before that time
/// @param order the lane's at `readOffset`, as is `distrustsStamps`. Only the savepoint of a resize has them.
/// @param landmark a batch that the lane's reader had seen, at or beyond all that it had read
/// @param timeMs in an offline savepoint, the first time that the lane had not touched; otherwise 0
public record LanePlace(
        long resumeOffset,
        long readOffset,
        JobVersion version,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SourceOrder order,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean distrustsStamps,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Landmark landmark,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long timeMs) {

    public LanePlace(
            long resumeOffset,
            long readOffset,
            JobVersion version,
            @Nullable SourceOrder order,
            boolean distrustsStamps) {
        this(resumeOffset, readOffset, version, order, distrustsStamps, null, 0);
    }

    public LanePlace(long resumeOffset, long readOffset, JobVersion version) {
        this(resumeOffset, readOffset, version, null, false);
    }

    /// A resize's successor reads on in the same lanes, and needs no landmark.
    public LanePlace with(@Nullable Landmark seen) {
        return order != null
                ? this
                : new LanePlace(resumeOffset, readOffset, version, null, distrustsStamps, seen, timeMs);
    }
}
