package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Violation;

/// Watches what becomes true in the log and the store, and throws a [Violation] at the first thing that must not.
public interface Invariant {
    /// One bin of one lane.
    record Bin(LaneId lane, int index) {
        @Override
        public String toString() {
            return "bin " + index + " of lane " + lane;
        }
    }

    /// A record that has reached a sink.
    ///
    /// @param channel the sink's index among its stage's channels
    /// @param series see [dev.tidewater.core.model.Series]
    record Sent(Bin bin, int channel, int series, OutputPosition position, SimPartition partition, Stored record) {
        @Override
        public String toString() {
            return "%s@%d by #%d with %s".formatted(partition, record.offset(), record.producer(), position);
        }
    }

    /// A record has reached a ledger, whether it counts or not.
    default void onRecord(LaneId lane, LedgerRecord record) {}

    /// A record has reached a ledger, and counts for these bins.
    default void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {}

    default void onOutput(Sent output) {}

    /// Checkpoint files or input of the lane have been deleted.
    default void onDeletion(LaneId lane) {}

    default Violation broken(String detail) {
        return new Violation(getClass(), detail);
    }
}
