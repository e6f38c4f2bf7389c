package dev.tidewater.core.plan;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;

/// A range of one lane's bins that move together. It completes or rolls back whatever other steps do.
///
/// @param bytes the bins' state when the step was planned
/// @param toStandby whether the destination had them already by then
public record Step(LaneId lane, BinSet bins, Slot from, Slot to, long bytes, boolean toStandby) {
    /// Their tenures start one by one while their output waits, however little they have to do.
    public static final int MAX_BINS = 1_024;
    /// A step goes beyond so many bins only as far as they are a small part of their stage, by number and by load.
    public static final int USUAL_BINS = 256;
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
