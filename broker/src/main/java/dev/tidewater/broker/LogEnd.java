package dev.tidewater.broker;

/// Where one copy of a log ends.
///
/// @param offset the first offset that it does not hold
/// @param batchEpoch the leader epoch of its last batch, or [#NO_EPOCH] if it has none
/// @param epoch the same, or a later epoch in which this copy led without being written to
/// @param timeMs of its last batch
record LogEnd(long offset, int batchEpoch, int epoch, long timeMs) {
    static final int NO_EPOCH = -1;
    static final LogEnd NOTHING = withoutBatches(0);

    static LogEnd withoutBatches(long offset) {
        return new LogEnd(offset, NO_EPOCH, NO_EPOCH, 0);
    }

    /// A later epoch counts for more than a higher offset, since what a deposed leader went on to write was never
    /// acknowledged. A copy that has been trimmed to nothing has only its offset to go by.
    boolean isAheadOf(LogEnd other) {
        boolean byOffset = batchEpoch == NO_EPOCH || other.batchEpoch == NO_EPOCH || epoch == other.epoch;
        return byOffset ? offset > other.offset : epoch > other.epoch;
    }

    boolean holdsTheSameAs(LogEnd other) {
        return offset == other.offset
                && (batchEpoch == other.batchEpoch || batchEpoch == NO_EPOCH || other.batchEpoch == NO_EPOCH);
    }
}
