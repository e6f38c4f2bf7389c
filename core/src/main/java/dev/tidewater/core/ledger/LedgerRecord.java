package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Rewind;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.internal.guard.InputId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A record of a lane's ledger. Being there proves nothing: [LaneLedger#apply] says whether it counts.
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface LedgerRecord {
    /// The term of a record by which a writer evicts itself.
    long NO_TERM = 0;

    /// A leader starts deciding for this lane. Records of lower terms no longer count.
    ///
    /// @param wiring the revision that the leader and its writers know. A reader that knows less cannot read on.
    record Term(
            long term,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int wiring) implements LedgerRecord {
        public Term(long term) {
            this(term, 0);
        }
    }

    /// Every node reads this format, so the lane's writers and its leader may write it. It never goes down.
    record FormatRaised(int format) implements LedgerRecord, Versioned {}

    /// Has a writer load the bins and keep up with them, and pins their current checkpoints for it.
    record Follow(long term, BinSet bins, Writer writer) implements LedgerRecord {}

    /// Drops a follower, where it has no tenure.
    record Unfollow(long term, BinSet bins, long writer) implements LedgerRecord {}

    /// Moves a follower's pins on to a checkpoint, for the bins of which that is the current one. Its copies have
    /// passed that checkpoint, and no longer build on any file in the store.
    record Repinned(long writer, BinSet bins, CheckpointId checkpoint) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.FIFTH;
        }
    }

    /// Commits a move or takeover, and implies [Follow]. Generations rise through the whole lane.
    ///
    /// @param cause the step that it commits, or null if it is a takeover, a demotion or a first placement
    record Assign(long term, BinSet bins, Tenure tenure, Transfer.@Nullable Cause cause) implements LedgerRecord {}

    /// Ends a tenure. All that it sent is acknowledged, unless that is yet to be [Delivered] to an exchange.
    ///
    /// @param agreedMs the time that the handoff record set, or 0 if none arrived in time; the handoff fell back
    ///     wherever a cut's time differs from it
    /// @param cuts one for each bin, in ascending order
    /// @param sinksOnly whether its writer stays one of the bins' [OpenSenders]. Forwards count as sinks here.
    record Released(
            int generation,
            BinSet bins,
            long agreedMs,

            @JsonDeserialize(using = PackedCuts.Reader.class)
            List<Cut> cuts,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sinksOnly)
            implements LedgerRecord, Versioned {
        public Released(int generation, BinSet bins, long agreedMs, List<Cut> cuts) {
            this(generation, bins, agreedMs, cuts, false);
        }

        /// The same in the cheapest form that a ledger of this format takes.
        public Released packedFor(int format) {
            return format < PackedCuts.FORMAT
                    ? this
                    : new Released(generation, bins, agreedMs, new PackedCuts(cuts), sinksOnly);
        }

        @Override
        public int format() {
            return sinksOnly || cuts instanceof PackedCuts ? Formats.SEVENTH : Formats.FIRST;
        }
    }

    /// The exchanges have acknowledged all that a released tenure sent them. It is true even of an evicted writer.
    ///
    /// @param cuts those of the release
    record Delivered(
            int generation,
            BinSet bins,

            @JsonDeserialize(using = PackedCuts.Reader.class)
            List<Cut> cuts) implements LedgerRecord, Versioned {
        public Delivered {
            cuts = new PackedCuts(cuts);
        }

        @Override
        public int format() {
            return OpenSenders.FORMAT;
        }
    }

    /// Starts a tenure whose predecessor was fenced, from what its writer found in the sinks.
    ///
    /// @param cuts one for each bin, in ascending order
    /// @param exact whether the sinks' ordinals count what the current checkpoints cover too. Earlier releases
    ///     wrote no such field, which reads as false.
    /// @param sinksOnly whether what the exchanges hold has yet to be [Witnessed]
    record Scanned(
            int generation,
            BinSet bins,
            List<Cut> cuts,
            boolean exact,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sinksOnly)
            implements LedgerRecord, Versioned {
        public Scanned(int generation, BinSet bins, List<Cut> cuts, boolean exact) {
            this(generation, bins, cuts, exact, false);
        }

        @Override
        public int format() {
            return sinksOnly ? OpenSenders.FORMAT : Formats.FIRST;
        }
    }

    /// What an owner has found in the exchanges, once the bins had no [OpenSenders] left.
    ///
    /// @param cuts one for each bin, in ascending order. Only their witnesses count.
    record Witnessed(int generation, BinSet bins, List<Cut> cuts) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return OpenSenders.FORMAT;
        }
    }

    /// A writer that is stopping sends no more for these bins, and all that it sent is acknowledged. Its tenures
    /// still last until it is fenced. It needs format 2.
    ///
    /// @param cuts one for each bin, in ascending order
    @JsonTypeName("Parked")
    record Ceased(int generation, BinSet bins, List<Cut> cuts) implements LedgerRecord {}

    /// A writer sends no more in this lane. It has sent nothing in any tenure that it has not [Ceased] or [Released],
    /// even in one that begins after this record.
    record Stopped(long writer) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.FOURTH;
        }
    }

    /// All output that a mark counts is acknowledged. It counts for the bins of which the writer is the owner.
    ///
    /// @param generation the lane's highest when the bins were counted
    record Marked(long writer, int generation, Mark mark) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return mark.place().exchangeOffsets().isEmpty() ? Formats.THIRD : OpenSenders.FORMAT;
        }
    }

    /// All that these bins have sent to the sinks before some offsets is counted by their cuts and marks. It counts
    /// like a [Marked].
    record Still(long writer, int generation, BinSet bins, List<Long> sinkOffsets) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.FOURTH;
        }
    }

    /// Adds to the lane's [Searches], unless a later rollback than this one may have changed those offsets.
    record Searched(int rollback, Offsets stretch) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.SIXTH;
        }
    }

    /// Two copies of a bin have computed different output. It is true whoever writes it, and stays so.
    record Drifted(int bin) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.SEVENTH;
        }
    }

    /// A follower has got through all of some bins' inputs before a time, and may send their records to the exchanges.
    /// It counts unless the follower has missed a decision. See [Hedges].
    ///
    /// @param rejections the [Rejections#total] that it knew
    /// @param eventsBeforeMs it has got through the events before this time too, ahead of windows that close
    /// @param lasts for the bins' other holders to compare their copies with
    /// @param extents the same, for records that the follower lacks
    record Hedged(
            long writer,
            long rejections,
            BinSet bins,
            long beforeMs,
            long eventsBeforeMs,
            List<Last> lasts,
            List<Extent> extents)
            implements LedgerRecord, Versioned {
        /// The last record that is about to be sent to one exchange for a bin.
        public record Last(int bin, Cut.Witness record) {}

        /// The follower is about to tell one exchange that some bins have no further record before a time.
        ///
        /// @param ordinals for each bin in turn, that of its next record, which is no earlier
        public record Extent(int channel, BinSet bins, long beforeMs, List<Long> ordinals) {}

        @Override
        public int format() {
            return Hedges.FORMAT;
        }
    }

    /// Takes all rights from a writer. Its tenures last until it is fenced.
    record Evicted(long term, long writer, String reason) implements LedgerRecord {}

    /// Ends an evicted writer's tenures.
    ///
    /// @param offsets of its fence in each of the lane's sinks
    /// @param markersFrom for each sink, an offset from which it holds only markers up to that fence, or null
    /// @param sinksOnly whether it stays one of the [OpenSenders], until a second record that lacks this
    record Fenced(
            long writer,
            List<Long> offsets,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Long> markersFrom,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sinksOnly)
            implements LedgerRecord, Versioned {
        public Fenced(long writer, List<Long> offsets) {
            this(writer, offsets, null);
        }

        public Fenced(long writer, List<Long> offsets, @Nullable List<Long> markersFrom) {
            this(writer, offsets, markersFrom, false);
        }

        @Override
        public int format() {
            return sinksOnly ? OpenSenders.FORMAT : Formats.FIRST;
        }
    }

    /// Makes a checkpoint current for the bins of its parts.
    record Published(Checkpoint checkpoint, List<Part> parts) implements LedgerRecord {}

    /// Lets bins whose current checkpoint is damaged go back to one of a restore point.
    record Recalled(long term, BinSet bins, Checkpoint checkpoint) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.FOURTH;
        }
    }

    /// Decides that an input is rejected. It counts if it comes from the bin's owner, once that tenure has started
    /// and the [OpenSenders] are settled, unless [Hedges] count on the input.
    record Rejected(int generation, Rejection rejection) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.SECOND;
        }
    }

    /// A call of job code has hung, and its process is being replaced. It is true whoever writes it, and decides
    /// nothing.
    record Hung(HungCall call) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.THIRD;
        }
    }

    /// Has a [StuckInput] tried once more, for so long.
    record Retry(long term, InputId input, long limitMs) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.FIFTH;
        }
    }

    /// Has the owner of a parked input write [Rejected] for it, unless something counts on it.
    ///
    /// @param force whether the next [Resumed] that gives up the bin's output rejects it instead
    record Skip(long term, InputId input, boolean force) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.FIFTH;
        }
    }

    /// What an owner has found out about a [StuckInput]: that it has got through it, or whether something counts on it.
    /// It counts like a [Rejected].
    record Examined(int generation, InputId input, StuckInput.Phase found) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.FIFTH;
        }
    }

    /// An input that something counts on keeps failing with an error. It counts like a [Rejected], and only lets an
    /// operator name the input.
    record Failing(int generation, InputId input, HungCall call) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.FIFTH;
        }
    }

    /// Begins the lane's part in a savepoint, in place of any earlier one. With no order, it only ends that.
    record SaveOrdered(long term, @Nullable SaveOrder order) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.FIFTH;
        }
    }

    /// Ends the pause of a resized job's lane, which sends its output from then on.
    record TookOver(long term, Takeover takeover) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.FIFTH;
        }
    }

    /// A checkpoint holds the bins of its parts as they were at an order's time, and all their output before that time
    /// is acknowledged. It counts like a [Published], but does not become current.
    /// For a pause there is no checkpoint, and the sequence number is 0.
    ///
    /// @param sent for a final savepoint, the last batch that the writer has had acknowledged in each sink
    record Saved(
            long order,
            CheckpointId checkpoint,
            LanePlace place,
            List<Part> parts,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Sighting> sent)
            implements LedgerRecord, Versioned {
        public Saved with(List<Sighting> lastSent) {
            return new Saved(order, checkpoint, place, parts, lastSent);
        }

        @Override
        public int format() {
            return Formats.FIFTH;
        }
    }

    /// Saved bins are in the savepoint. It is true whoever writes it.
    record Exported(long order, Share share) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.FIFTH;
        }
    }

    /// An order cannot be carried out.
    ///
    /// @param bins those that it concerns, if only some. It does not count once any of them has been exported.
    /// @param mayRetry whether one for a later time could be
    record Unsaved(long order, BinSet bins, String reason, boolean mayRetry) implements LedgerRecord, Versioned {
        @Override
        public int format() {
            return Formats.FIFTH;
        }
    }

    /// Bins of a checkpoint that share a tenure, and the checkpoint that they build on.
    record Part(BinSet bins, int generation, CheckpointId base) {}

    /// How far a bridge has copied. It is true whoever writes it, until the next rollback or the rise to the fifth
    /// format. The first format has no such record.
    ///
    /// @param rollback see [Rewinds#rollbackNumber]
    record Bridged(
            Progress progress,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int rollback) implements LedgerRecord {}

    /// An operator has accepted the losses that halted the lane, and its writers have been fenced. It goes on from
    /// `footing`, whatever earlier records say.
    ///
    /// With no term, as a ledger's first record, it gives a seeded lane its first checkpoints.
    ///
    /// @param fenceOffsets for each sink, an offset beyond all that has been sent
    /// @param losses those of the lane's own partitions, for the record
    /// @param unexpiredFrom null if one of those has gone back. Otherwise the lane's cuts and marks still hold,
    ///     except those of bins that have diverged, and this gives for each sink the offset before which no scan
    ///     reads. That needs format 4.
    record Resumed(
            long term,
            Footing footing,
            List<Long> fenceOffsets,
            List<Sighting> losses,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Long> unexpiredFrom)
            implements LedgerRecord, Versioned {
        @Override
        public int format() {
            if (footing.rewinds().lastRollback() != null) {
                return footing.rewinds().stop() == null ? Formats.FIFTH : Formats.SIXTH;
            }
            boolean hasNewRewinds = footing.rewinds().all().stream()
                    .anyMatch(rewind -> rewind.partition() == Rewind.NO_PARTITION || rewind.passedTo() != 0);
            return unexpiredFrom != null || hasNewRewinds ? Formats.FOURTH : Formats.SECOND;
        }
    }

    /// What the records before `foldsTo` add up to. It is true whoever writes it, and changes nothing.
    record Summary(long foldsTo, LaneLedger.Snapshot snapshot)
            implements LedgerRecord, LedgerCursor.Summary, Versioned {
        @Override
        public int format() {
            return Formats.of(snapshot.format());
        }
    }
}
