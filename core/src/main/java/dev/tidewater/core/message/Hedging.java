package dev.tidewater.core.message;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import java.util.List;

/// A standby's part of a frontier report.
///
/// @param offers they are repeated every second
public record Hedging(List<Offer> offers, List<Span> spans) {
    /// Bins that the writer follows, and would hedge for.
    public record Offer(LaneId lane, BinSet bins) {}

    /// A frontier that leaves out the records before `fromMs`, and so holds only for a leader that has those.
    public record Span(long fromMs, WorkerMessage.Frontier frontier) {}
}
