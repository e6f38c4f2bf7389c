package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;
import java.util.List;

/// Older checkpoints of one lane, as 0.4.0 kept them for damaged bins. They serve until a restore point is settled.
///
/// @param acceptedMs when a loss had last been accepted, or 0. Offsets may mean something else after the next.
/// @param generation the highest that the lane had assigned
public record Reserve(long acceptedMs, int generation, List<Part> parts) {
    public record Part(BinSet bins, Checkpoint checkpoint) {}
}
