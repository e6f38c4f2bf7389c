package dev.tidewater.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.base.BinSet;
import org.jspecify.annotations.Nullable;

/// One of the input's partitions went back to an offset.
///
/// @param generation no tenure from before the loss has a higher one, and all later ones do
/// @param survivedMs output before this logical time follows from the records that survived
/// @param bins null unless only these bins' output is in doubt, and no partition is known to have gone back.
///     Only format 4 has written that.
/// @param sink null unless it is the lane's sink of this number that went back to the offset. Likewise.
/// @param passedTo 0 unless bins pass over the lane's records from the offset up to this one, which a bridge
///     copies again. Likewise.
public record Rewind(
        int partition,
        long offset,
        int generation,
        long survivedMs,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BinSet bins,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer sink,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long passedTo) {
    public static final int NO_PARTITION = -1;
    private static final int BEFORE_RESIZE = -1;

    /// The same for a later layout, in which it only raises offsets.
    public Rewind handedOn() {
        return new Rewind(partition, offset, BEFORE_RESIZE, Long.MAX_VALUE, null, null, 0);
    }

    /// Whether it was [#handedOn] by a former layout.
    public boolean comesFromFormerLayout() {
        return generation == BEFORE_RESIZE;
    }

    /// Whether a bin's output of some generation and time may come from the lost input.
    public boolean outdates(int bin, int sentBy, long timeMs) {
        return sink == null && sentBy <= generation && timeMs >= survivedMs && (bins == null || bins.contains(bin));
    }
}
