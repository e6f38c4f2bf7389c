package dev.tidewater.core.control;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Slot;

/// Load that neither a move nor more workers would spread.
public sealed interface Limit {
    /// A bin that needs most of a thread.
    ///
    /// @param load the share of its owner's thread that it asks for
    record OneBin(Slot owner, LaneId lane, int bin, double load) implements Limit {}

    /// A lane whose owners are all behind.
    ///
    /// @param times how many times the load of its stage's other lanes it has
    record OneLane(LaneId lane, int owners, double times) implements Limit {}
}
