package dev.tidewater.core.calls;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.adoption.Placed;
import dev.tidewater.core.adoption.StateLog;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// How far callers have got with one partition of requests. It only spares the service repeats, and spares calls the
/// wait for a probe.
///
/// @param holder the producer id that takes requests, or null once the last has released the partition
/// @param next the offset of the first record that has not been taken
/// @param open the offsets of earlier requests that a successor has to make, in order
@JsonInclude(JsonInclude.Include.NON_NULL)
public record CallProgress(long at, @Nullable Long holder, long next, List<Long> open, Health health)
        implements Placed<CallProgress> {
    private static final CallProgress NONE = new CallProgress(-1, null, 0, List.of(), Health.QUIET);

    /// What the holder has seen of the service.
    ///
    /// @param overdue attempts that have timed out, and whose threads have not ended
    /// @param waitedMs how long the next request has lain in the log for want of a place
    /// @param failures how many attempts in a row have failed or timed out
    /// @param failingMs the time from the first of those to the last
    /// @param lastFailure empty if there are none
    public record Health(int inFlight, int overdue, long waitedMs, long failures, long failingMs, String lastFailure) {
        static final Health QUIET = new Health(0, 0, 0, 0, 0, "");
    }

    public static StateLog<CallProgress> follow(Log log, Partition partition) {
        return new StateLog<>(log, partition, CallProgress.class, NONE);
    }

    /// The first offset that a successor reads.
    public long neededFrom() {
        return open.isEmpty() ? next : open.getFirst();
    }

    boolean isHeldBy(long producer) {
        return holder != null && holder == producer;
    }

    CallProgress claimedBy(long producer) {
        return new CallProgress(at, producer, next, open, Health.QUIET);
    }

    @Override
    public CallProgress placedAt(long offset) {
        return new CallProgress(offset, holder, next, open, health);
    }
}
