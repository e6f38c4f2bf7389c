package dev.tidewater.core.ledger;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.state.CheckpointId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// The checkpoints that were current in a lane at one time. The store keeps them, and this account of them, for bins
/// whose later ones turn out to be lost.
///
/// @param acceptedMs when a loss had last been accepted, or 0. Offsets and terms mean something else after the next.
public record Reserve(long acceptedMs, List<Part> parts) {
    public static final Reserve NONE = new Reserve(0, List.of());

    public record Part(BinSet bins, Checkpoint checkpoint) {}

    public static Reserve of(LaneLedger ledger, long acceptedMs) {
        Map<Checkpoint, BinSet> bins = new LinkedHashMap<>();
        ledger.groups().forEach(group -> bins.merge(group.status().current(), group.bins(), BinSet::union));
        return new Reserve(
                acceptedMs,
                bins.entrySet().stream()
                        .filter(part -> !part.getKey().id().equals(CheckpointId.ORIGIN))
                        .map(part -> new Part(part.getValue(), part.getKey()))
                        .toList());
    }

    public BinSet bins() {
        return parts.stream().map(Part::bins).reduce(BinSet.EMPTY, BinSet::union);
    }
}
