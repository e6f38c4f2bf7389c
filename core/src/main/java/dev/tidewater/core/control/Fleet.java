package dev.tidewater.core.control;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Slot;
import java.util.List;
import java.util.Map;

/// What the [Controller] may ask about the cluster at one moment.
public interface Fleet {
    /// A writer that is being heard.
    ///
    /// @param bins how many it sends for
    /// @param accepts whether it may be given bins, if it is not slow
    /// @param isJudged whether its figures say anything about its machine, as they do not while its code is cold
    /// @param isReceiving whether steps to it are under way
    /// @param isCopying whether it is fetching bins' files
    /// @param standbysBehindMs how much of their lanes the bins lack that it stands by for
    /// @param restartedMs when its process replaced another, or long ago
    record Seat(
            Slot slot,
            int bins,
            boolean accepts,
            boolean isJudged,
            boolean isReceiving,
            boolean isCopying,
            long standbysBehindMs,
            long restartedMs) {}

    /// A bin that a writer sends for.
    ///
    /// @param work the share of a usual writer's time that it has lately taken
    /// @param isLeaving whether a step is to take it away already
    /// @param isPinned whether an operator wants it to stay
    /// @param warm the standbys that could take it at once
    /// @param cold those that would have to catch up first
    record OwnedBin(
            LaneId lane,
            int bin,
            boolean isInExchange,
            double work,
            boolean isLeaving,
            boolean isPinned,
            List<Slot> warm,
            List<Slot> cold) {
        OwnedBin withWork(double other) {
            return new OwnedBin(lane, bin, isInExchange, other, isLeaving, isPinned, warm, cold);
        }
    }

    /// By worker and thread.
    List<Seat> seats();

    /// By lane and bin. It takes time for each, so it is asked only about a writer in trouble.
    List<OwnedBin> binsOf(Slot owner);

    /// Those of them that no step is to take away, for each lane that has some.
    Map<LaneId, BinSet> keptBy(Slot owner);

    /// For all bins of all lanes, as [OwnedBin#work] but over some seconds.
    Map<LaneId, float[]> work();

    /// The median of the writers' p99, from an event's append until its output is acknowledged.
    long usualP99Ms();

    /// Whether bins may leave a writer that is not slow.
    boolean hasAutopilot();

    /// Whether so many workers have missed heartbeats that none can be blamed.
    boolean isStarved();
}
