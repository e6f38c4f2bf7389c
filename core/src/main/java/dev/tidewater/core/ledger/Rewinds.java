package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.model.BinSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The accepted losses of a lane's input, oldest first.
///
/// A bin drops a forwarded copy unless its origin's offset is higher than any before. So the offsets that a partition
/// uses again are raised above all earlier ones, and those of the records that survived stay as they were.
public record Rewinds(List<Rewind> all) {
    public static final Rewinds NONE = new Rewinds(List.of());

    private static final int OFFSET_BITS = 48;

    /// One of the input's partitions went back to an offset.
    ///
    /// @param generation no tenure from before the loss has a higher one, and all later ones do
    /// @param survivedMs output before this logical time follows from the records that survived
    /// @param bins null unless only these bins' output is in doubt, and no partition is known to have gone back.
    ///     That needs format 4.
    /// @param sink null unless it is the lane's sink of this number that went back to the offset. Likewise.
    /// @param passedTo 0 unless bins pass over the lane's records from the offset up to this one, which a bridge
    ///     copies again. Likewise.
    public record Rewind(
            int partition,
            long offset,
            int generation,
            long survivedMs,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            BinSet bins,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer sink,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long passedTo) {
        static final int NO_PARTITION = -1;

        private boolean outdates(int bin, int sentBy, long timeMs) {
            return sink == null && sentBy <= generation && timeMs >= survivedMs && (bins == null || bins.contains(bin));
        }
    }

    /// Whether an output may come from input that is lost. No replay gives it again, and new output gets its ordinal.
    public boolean outdates(int bin, int generation, long timeMs) {
        return !all.isEmpty() && all.stream().anyMatch(rewind -> rewind.outdates(bin, generation, timeMs));
    }

    /// Whether an output reached a sink after that had lost earlier ones, so that it proves nothing about them.
    public boolean mayFollowGap(int sink, long offset, int generation) {
        return !all.isEmpty()
                && all.stream()
                        .anyMatch(rewind -> Integer.valueOf(sink).equals(rewind.sink())
                                && offset >= rewind.offset()
                                && generation <= rewind.generation());
    }

    /// Whether the lane's record at an offset is to have no effect. The latest loss that reached it decides.
    public boolean passesOver(int partition, long offset) {
        for (int index = all.size() - 1; index >= 0; index--) {
            Rewind rewind = all.get(index);
            if (rewind.partition() == partition && rewind.offset() <= offset) {
                return offset < rewind.passedTo();
            }
        }
        return false;
    }

    /// Whether a partition has gone back to a place between two offsets, or to either. A checkpoint at the later one
    /// may then hold lost input that no replay from the earlier one gives.
    public boolean liesBetween(int partition, long from, long to) {
        return all.stream()
                .anyMatch(
                        rewind -> rewind.partition() == partition && from <= rewind.offset() && rewind.offset() <= to);
    }

    Rewinds plus(Rewind rewind) {
        return new Rewinds(Stream.concat(all.stream(), Stream.of(rewind)).toList());
    }

    /// The record's own offset, given its [#originOffset].
    public static long plainOffset(long originOffset) {
        return originOffset & ((1L << OFFSET_BITS) - 1);
    }

    /// The offset that a copy of a record gives as its origin's.
    public long originOffset(int partition, long offset) {
        for (int count = all.size(); count > 0; count--) {
            Rewind rewind = all.get(count - 1);
            if (rewind.partition() == partition && rewind.offset() <= offset) {
                return offset + ((long) count << OFFSET_BITS);
            }
        }
        return offset;
    }
}
