package dev.tidewater.core.control;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Slot;
import java.util.List;
import java.util.Map;

/// Something that the [Controller] has decided.
public sealed interface Remedy {
    /// The worker's machine is slow, so it is to get no bins.
    ///
    /// @param reason in words for an operator
    record Demote(String worker, String reason) implements Remedy {}

    /// The worker is well again, or is needed, and is to get its share back.
    record Reinstate(String worker) implements Remedy {}

    /// Bins are to go to writers that have them already.
    ///
    /// @param isSlow whether that is because of their owner's machine, and not of their load
    /// @param load the share of its thread that all its bins ask for
    record Hand(Slot from, boolean isSlow, double load, List<Handful> handfuls) implements Remedy {}

    /// Some of a lane's bins, and the standby that is to have them.
    record Handful(LaneId lane, BinSet bins, Slot to, boolean isWarm) {}

    /// Bins are to be copied to some of the takers, since their standbys have no room.
    record Copy(Map<Slot, Excess> leaving, boolean isSlow, List<Slot> takers) implements Remedy {}

    /// Bins are to go to some of the takers before their owners turn hot.
    ///
    /// @param expected the share of a thread that each bin of each lane will ask for
    record Prepare(Map<Slot, Excess> leaving, List<Slot> takers, Map<LaneId, float[]> expected) implements Remedy {}

    /// The bins that a writer is to give up.
    ///
    /// @param load the share of its thread that all its bins ask for
    record Excess(double load, Map<LaneId, BinSet> bins) {}

    /// Workers without bins are to get their share.
    record Fill(List<String> workers) implements Remedy {}
}
