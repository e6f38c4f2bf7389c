package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.progress.Progress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What a lane has to know of an acceptance of losses, after which all lanes started again from checkpoints.
///
/// @param number the acceptance's
/// @param generation no earlier tenure has a higher one, and all later ones do
/// @param passed null if all of the lane's records still count. Otherwise those among these offsets do not, nor does
///     any later copy or frontier whose [dev.tidewater.core.wire.RollbackHeader] has a lower number.
/// @param doubted for each of the lane's sinks, the output that no cut counts. A replay is compared with it record by
///     record.
/// @param doubtedThroughMs none of that output has a later logical time
/// @param ceiling null unless the lane's time has been set back, by this rollback or an earlier one
/// @param unsent for each lane of the exchanges that this lane sends to
/// @param kept null unless the operator kept the job's state
/// @param announced null unless the lane may have lost the records of versions
/// @param stop null unless the job can only be replaced, since a source has gained partitions. That needs format 6.
/// @param standing null if some of the lane's output may be abandoned, and before format 6
public record Rollback(
        int number,
        int generation,
        @Nullable Offsets passed,
        List<Offsets> doubted,
        long doubtedThroughMs,
        @Nullable Ceiling ceiling,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Unsent> unsent,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Kept kept,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Announcement announced,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Stop stop,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StandingOutput standing) {
    /// The time at which all lanes stay for a final savepoint, with what that has to know of the bridges.
    ///
    /// @param copied how far the lane had copied at some earlier moment, if it is a bridge's
    /// @param end an offset that the lane had not passed by that moment
    public record Stop(long timeMs, Progress copied, long end) {
        /// What the lane does while no savepoint is being taken. No resize has a pause with a higher id, and so none
        /// lifts it.
        SaveOrder pause() {
            return new SaveOrder(Long.MAX_VALUE, timeMs, SaveOrder.RESIZE, true);
        }

        /// Whether a savepoint keeps the lane at this time.
        public boolean allows(boolean isFinal, long savedMs) {
            return isFinal && savedMs == timeMs;
        }
    }

    /// The lane is read as if these versions' records lay just before an offset.
    public record Announcement(long offset, List<JobVersion> versions) {}

    /// The offsets that an exchange's lane passes over.
    public record Unsent(Partition exchange, Offsets passed) {}

    /// What a keyed table's bridge has to know of a leap.
    ///
    /// @param changesMs the stamp by which the leap's changes count
    /// @param afterMs a change with a later stamp, up to `throughMs`, is from the leap if it lies before its
    ///     partition's end
    /// @param ends where the table's partitions ended when time was set back
    public record Jump(long changesMs, long afterMs, long throughMs, List<Long> ends) {
        /// The stamp by which a change counts.
        public long unleaptMs(int partition, long offset, long stampMs) {
            return stampMs > afterMs && stampMs <= throughMs && partition < ends.size() && offset < ends.get(partition)
                    ? changesMs
                    : stampMs;
        }
    }

    /// None of the lane's records before an offset came later than a time, whatever has been said of their stamps.
    ///
    /// @param earlier one from an earlier rollback that still holds, and goes first. That needs format 6.
    /// @param jump only a keyed table's lane has one, and no records of its own
    public record Ceiling(
            long timeMs,
            long beforeOffset,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Ceiling earlier,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Jump jump) {
        /// The earliest that covers an offset and lies below a time.
        @Nullable
        Ceiling below(long stampMs, long offset) {
            Ceiling first = earlier == null ? null : earlier.below(stampMs, offset);
            return first == null && offset < beforeOffset && stampMs > timeMs ? this : first;
        }

        /// The same, once the offsets from one on may be those of new records.
        public Ceiling before(long offset) {
            return new Ceiling(
                    timeMs, Math.min(beforeOffset, offset), earlier == null ? null : earlier.before(offset), jump);
        }
    }

    /// The first of a sink's doubted offsets that a replay from some checkpoints may have to read, or
    /// [Long#MAX_VALUE].
    public long comparedFrom(int sink, Footing footing) {
        return doubted.get(sink).count() > 0
                        && footing.checkpoints().anyMatch(each -> each.timeMs() <= doubtedThroughMs)
                ? doubted.get(sink).from()
                : Long.MAX_VALUE;
    }

    /// The same, once the lane's offsets from one on may be those of new records.
    Rollback before(long offset) {
        Offsets left = passed == null ? null : new Offsets(passed.from(), Math.min(passed.to(), offset));
        return new Rollback(
                number,
                generation,
                left,
                doubted,
                doubtedThroughMs,
                ceiling == null ? null : ceiling.before(offset),
                unsent,
                kept,
                announced,
                stop,
                standing);
    }
}
