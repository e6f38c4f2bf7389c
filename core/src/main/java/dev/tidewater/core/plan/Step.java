package dev.tidewater.core.plan;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;

/// A few bins of one lane that move together. It completes or rolls back whatever other steps do.
///
/// @param bytes the bins' state when the step was planned
/// @param toStandby whether the destination had them already by then
public record Step(LaneId lane, BinSet bins, Slot from, Slot to, long bytes, boolean toStandby) {
    public static final int MAX_BINS = 256;
    /// A step with more than one bin copies no more state than this.
    public static final long MAX_BYTES = 128L << 20;

    /// What the destination is expected to fetch.
    public long copyBytes() {
        return toStandby ? 0 : bytes;
    }

    /// How far a step has got.
    public enum State {
        PENDING,
        COMPLETED,
        ROLLED_BACK
    }
}
