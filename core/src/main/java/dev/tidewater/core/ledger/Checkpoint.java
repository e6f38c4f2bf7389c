package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.state.CheckpointId;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A published checkpoint. All output caused by the lane's records before `offset` is acknowledged.
///
/// @param offset the first record of the lane that it does not reflect
/// @param timeMs the lane's time at that offset
/// @param sinkOffsets for each of the lane's sinks, an offset no later than its bins' next output
/// @param versions the upgrade in force at that time and those that are to follow it, with this lane's times
/// @param landmark the last batch of the lane that had been fetched, or null if that is not known
/// @param rejects how many a bridge of the first format had sent, if that is known. Only a migration reads it.
/// @param takenMs when it was captured, by the log's clock, or 0 if that is not known
/// @param order the lane's at that offset, or null if it is the one that the lane began with
/// @param term in an exchange, the latest that a frontier before that offset has named, or 0
/// @param distrustsStamps in a source, whether the leader's last word before that offset was that its stamps are wrong
/// @param forwardsFrom null unless a loss has the housekeeping bin first forward again from this earlier place in the
///     lane. That needs none of its files.
/// @param purgedThrough none of its files holds anything that the versions up to this number have erased
public record Checkpoint(
        CheckpointId id,
        long offset,
        long timeMs,
        List<Long> sinkOffsets,
        List<JobVersion> versions,
        @Nullable Landmark landmark,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long rejects,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long takenMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SourceOrder order,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long term,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean distrustsStamps,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Checkpoint forwardsFrom,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int purgedThrough) {

    public Checkpoint(
            CheckpointId id,
            long offset,
            long timeMs,
            List<Long> sinkOffsets,
            List<JobVersion> versions,
            @Nullable Landmark landmark,
            @Nullable Long rejects,
            long takenMs,
            @Nullable SourceOrder order,
            long term,
            boolean distrustsStamps,
            @Nullable Checkpoint forwardsFrom) {
        this(
                id,
                offset,
                timeMs,
                sinkOffsets,
                versions,
                landmark,
                rejects,
                takenMs,
                order,
                term,
                distrustsStamps,
                forwardsFrom,
                0);
    }

    public Checkpoint(CheckpointId id, long offset, long timeMs, List<Long> sinkOffsets, List<JobVersion> versions) {
        this(id, offset, timeMs, sinkOffsets, versions, null, null, 0, null, 0, false, null);
    }

    /// The latest time of any input that it reflects, whether applied or waiting.
    public long latestMs() {
        return order == null ? timeMs : Math.max(timeMs, order.stampMs());
    }

    /// The first checkpoint of a resized job, which knows what its former lane knew.
    Checkpoint goingOnAt(LanePlace place) {
        List<JobVersion> known = place.version().number() == JobVersion.FIRST ? List.of() : List.of(place.version());
        return new Checkpoint(
                id,
                offset,
                timeMs,
                sinkOffsets,
                known,
                null,
                null,
                0,
                place.order(),
                0,
                place.distrustsStamps(),
                null,
                place.version().erasedThrough());
    }

    /// The same, with its bins' later output to be looked for from other offsets on.
    public Checkpoint scannedFrom(List<Long> newSinkOffsets) {
        return changed(copy -> copy.sinkOffsets = newSinkOffsets);
    }

    /// The same state, at other places in logs that have gone back. Terms may have gone back with them.
    public Checkpoint with(long newOffset, List<Long> newSinkOffsets, @Nullable Landmark newLandmark) {
        return changed(copy -> {
            copy.offset = newOffset;
            copy.sinkOffsets = newSinkOffsets;
            copy.landmark = newLandmark;
            copy.term = 0;
            copy.distrustsStamps = false;
        });
    }

    /// The same, for a bin that is to forward again from a place, unless it reads from there anyway.
    public Checkpoint forwardingFrom(Checkpoint place) {
        Checkpoint first = Objects.requireNonNullElse(place.forwardsFrom, place);
        return first.offset >= firstRead() ? this : changed(copy -> copy.forwardsFrom = first);
    }

    /// The first record of the lane that its bins need.
    public long firstRead() {
        return forwardsFrom == null ? offset : Math.min(offset, forwardsFrom.offset);
    }

    private Checkpoint changed(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return new Checkpoint(
                copy.id,
                copy.offset,
                copy.timeMs,
                copy.sinkOffsets,
                copy.versions,
                copy.landmark,
                copy.rejects,
                copy.takenMs,
                copy.order,
                copy.term,
                copy.distrustsStamps,
                copy.forwardsFrom,
                copy.purgedThrough);
    }

    private final class Copy {
        CheckpointId id = id();
        long offset = offset();
        long timeMs = timeMs();
        List<Long> sinkOffsets = sinkOffsets();
        List<JobVersion> versions = versions();

        @Nullable
        Landmark landmark = landmark();

        @Nullable
        Long rejects = rejects();

        long takenMs = takenMs();

        @Nullable
        SourceOrder order = order();

        long term = term();
        boolean distrustsStamps = distrustsStamps();

        @Nullable
        Checkpoint forwardsFrom = forwardsFrom();

        int purgedThrough = purgedThrough();
    }
}
