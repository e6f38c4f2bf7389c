package dev.tidewater.core.plan;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;

/// A few bins of one lane that move together. It completes or rolls back whatever other steps do.
///
/// @param bytes the bins' state when the step was planned
public record Step(LaneId lane, BinSet bins, Slot from, Slot to, long bytes) {
    public static final int MAX_BINS = 256;
    /// A step with more than one bin holds no more state than this.
    public static final long MAX_BYTES = 128L << 20;

    /// How far a step has got.
    public enum State {
        PENDING,
        COMPLETED,
        ROLLED_BACK
    }
}
