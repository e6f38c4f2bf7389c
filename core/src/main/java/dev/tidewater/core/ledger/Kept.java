package dev.tidewater.core.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.OutputPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/// What a [Rollback] leaves as it is in one lane, because it comes from lost records and could not be made again.
///
/// @param starts the checkpoints that did not go back, as they were before the acceptance
/// @param copiesTo in a source's lane, the offset before which it passes over no copy of a record from before the loss
/// @param newFromMs by the index of each of that source's lanes that lost records, the time of its first new one
/// @param sent in an exchange's lane, the records that it does not pass over
/// @param judgesBlocks false before format 6, when a total was spared only if it listed a kept bin
/// @param forwardedFrom by the index of each of a source's lanes, the first offset whose record is forwarded again. The
///     copies of earlier ones are all spared, since their originals may have expired. Empty before format 7.
public record Kept(
        List<Footing.Start> starts,
        long copiesTo,
        Map<Integer, Long> newFromMs,
        List<Sent> sent,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean judgesBlocks,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, Long> forwardedFrom) {
    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);
    private static final byte[] POSITION_HEADER = OutputPosition.HEADER.getBytes(UTF_8);

    /// What some bins of an earlier stage had sent when their checkpoint was taken.
    ///
    /// @param bins by their numbers in the stage
    /// @param timeMs the checkpoint's
    /// @param offset the checkpoint's
    public record Sent(int stage, BinSet bins, long timeMs, long offset) {
        /// A bridge's copy that arrived after the checkpoint, but in the same millisecond, comes again at another time.
        private boolean includes(OutputPosition position, LogRecord record) {
            return position.stage() == stage
                    && bins.contains(position.bin())
                    && (position.timeMs() == timeMs
                            ? new ExchangeValue().read(record.value()).arrivalOffsetIn(stage) < offset
                            : position.timeMs() < timeMs);
        }

        private boolean hasPartIn(Block block, long totalMs) {
            return block.stage() == stage
                    && totalMs <= timeMs
                    && IntStream.range(block.first(), block.end()).anyMatch(bins::contains);
        }
    }

    /// Without the rules that the nodes of a format do not know.
    public Kept in(int format) {
        return new Kept(
                starts,
                copiesTo,
                newFromMs,
                sent,
                judgesBlocks && format >= Formats.SIXTH,
                format >= Formats.SEVENTH ? forwardedFrom : Map.of());
    }

    /// @param passed the rollback's
    boolean spares(LogRecord record, Offsets passed) {
        try {
            return passed.contains(record.offset()) ? sparesSent(record) : sparesCopy(record);
        } catch (IndexOutOfBoundsException | IllegalStateException _) {
            return false; // Tidewater did not write it.
        }
    }

    /// Whether a record is a total to which kept bins have added, and also bins that will compute their part again.
    public static boolean isSharedTotal(LogRecord record, List<Sent> sent) {
        try {
            ExchangeValue value = Control.isIn(record) ? null : new ExchangeValue().read(record.value());
            if (value == null || !Block.isIn(value.cause)) {
                return false;
            }
            Block senders = Block.read(value.cause);
            BinSet kept = sent.stream()
                    .filter(some -> some.hasPartIn(senders, value.timeMs))
                    .map(Sent::bins)
                    .reduce(BinSet.EMPTY, BinSet::union);
            return !kept.isEmpty()
                    && !IntStream.range(senders.first(), senders.end()).allMatch(kept::contains);
        } catch (IndexOutOfBoundsException | IllegalStateException _) {
            return false; // Tidewater did not write it.
        }
    }

    private boolean sparesCopy(LogRecord record) {
        Slice header = record.header(ORIGIN_HEADER);
        Origin origin = header == null ? null : Origin.claimedBy(header);
        if (origin == null) {
            return false;
        }
        int lane = origin.lane().index();
        return Origin.plainOffset(origin.offset()) < forwardedFrom.getOrDefault(lane, 0L)
                || (record.offset() < copiesTo && origin.timeMs() < newFromMs.getOrDefault(lane, Long.MAX_VALUE));
    }

    /// A total that other bins share is spared whole. What they send again is within its block, and so a repeat.
    private boolean sparesSent(LogRecord record) {
        if (sent.isEmpty() || Control.isIn(record)) {
            return false;
        }
        ExchangeValue value = new ExchangeValue().read(record.value());
        if (judgesBlocks && Block.isIn(value.cause)) {
            Block senders = Block.read(value.cause);
            return sent.stream().anyMatch(some -> some.hasPartIn(senders, value.timeMs));
        }
        Slice header = record.header(POSITION_HEADER);
        List<OutputPosition> positions = new ArrayList<>();
        if (header != null) {
            OutputPosition.forEachIn(header, positions::add);
        }
        return positions.stream().anyMatch(position -> sent.stream().anyMatch(some -> some.includes(position, record)));
    }
}
