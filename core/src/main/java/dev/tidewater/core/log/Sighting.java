package dev.tidewater.core.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.base.BinSet;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A landmark of one partition. One that the partition no longer holds is the proof of a loss.
///
/// @param expired whether it is a sink's record that retention removed before a takeover could read it
/// @param diverged null unless the only sign of a loss is that these bins of the lane compute other output than
///     they
///     had sent. That needs format 4.
/// @param ceilingMs null unless they do so because an operator has set their time back to this. That needs format 5.
/// @param added whether nothing is lost, but the partition is the first that was added to a source. That needs
///     format 6.
/// @param holes null unless it is an accepted loss, or a savepoint's landmark of a sink. Every hole in the partition
///     that lies within one of these ranges is then no news. Release 0.5.0 and earlier ones recorded none.
/// @param reachedMs with a ceiling, the time of the lane that was furthest ahead. Those releases recorded none either.
public record Sighting(
        Partition partition,
        Landmark landmark,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean expired,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BinSet diverged,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long ceilingMs,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean added,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Offsets> holes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long reachedMs) {
    public Sighting(Partition partition, Landmark landmark) {
        this(partition, landmark, false, null, null, false, null, null);
    }

    /// Of a sink whose records before this offset are gone.
    public static Sighting expiredBefore(Partition sink, long start) {
        return new Sighting(sink, Landmark.reached(start - 1), true, null, null, false, null, null);
    }

    /// Of a lane's input, for bins that can go on only from their checkpoints, which are at this offset or later.
    public static Sighting divergedFrom(Partition input, long offset, BinSet bins) {
        return new Sighting(input, Landmark.reached(offset), false, bins, null, false, null, null);
    }

    /// Of a lane's input, whose stamps from this offset on have taken all of its bins past the present time.
    public static Sighting leaptFrom(Partition input, long offset, BinSet bins, long presentMs, long reachedMs) {
        return new Sighting(input, Landmark.reached(offset), false, bins, presentMs, false, null, reachedMs);
    }

    /// Of a source's first partition for which the job has no lane.
    public static Sighting added(Partition first) {
        return new Sighting(first, Landmark.reached(0), false, null, null, true, null, null);
    }

    /// The same, with these [#holes].
    public Sighting covering(List<Offsets> ranges) {
        return new Sighting(partition, landmark, expired, diverged, ceilingMs, added, ranges, reachedMs);
    }

    /// Whether the landmark itself was found missing.
    public boolean hasGoneBack() {
        return !expired && diverged == null && !added;
    }

    /// Says that it has been lost, in words for an operator.
    public String lossText() {
        if (added) {
            return "the source %s was given more partitions than the %d that the job reads"
                    .formatted(partition.topic(), partition.index());
        }
        if (ceilingMs != null) {
            return "%s from offset %d on has timestamps that were still in the future at %s"
                    .formatted(partition, landmark.offset(), Instant.ofEpochMilli(ceilingMs));
        }
        if (diverged != null) {
            return "%s from offset %d on no longer gives the output that its bins %s have sent"
                    .formatted(partition, landmark.offset(), diverged);
        }
        if (expired) {
            return "%s has lost records: those through offset %d have expired, and a takeover needs them to tell what was sent"
                    .formatted(partition, landmark.offset());
        }
        return "%s has lost records: it has gone back behind offset %d, which had been read or acknowledged"
                .formatted(partition, landmark.offset());
    }
}
