package dev.tidewater.core.ledger;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.state.CheckpointId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// The checkpoints that were current in a lane at one time. The store keeps them, and this account of them, for bins
/// whose later ones turn out to be lost.
///
/// @param acceptedMs when a loss had last been accepted, or 0. Offsets may mean something else after the next.
/// @param generation the highest that the lane had assigned, which tells the later of its [Rewinds] from the earlier
public record Reserve(long acceptedMs, int generation, List<Part> parts) {
    public static final Reserve NONE = new Reserve(0, 0, List.of());

    public record Part(BinSet bins, Checkpoint checkpoint) {}

    public static Reserve of(LaneLedger ledger, long acceptedMs) {
        Map<Checkpoint, BinSet> bins = new LinkedHashMap<>();
        ledger.groups().forEach(group -> bins.merge(group.status().current(), group.bins(), BinSet::union));
        return new Reserve(
                acceptedMs,
                ledger.generation(),
                bins.entrySet().stream()
                        .filter(part -> !part.getKey().id().equals(CheckpointId.ORIGIN))
                        .map(part -> new Part(part.getValue(), part.getKey()))
                        .toList());
    }

    /// What is left of it, after losses have been accepted since, for bins whose current checkpoint is damaged.
    ///
    /// That is nothing if the current one is beyond a place to which the lane has gone back. It may have the
    /// effects of lost input, and have answered later input with them, which no replay would give again.
    public Reserve afterLosses(Footing footing, int partition, Checkpoint current) {
        long survivedTo = footing.rewinds().all().stream()
                .filter(rewind -> rewind.partition() == partition && rewind.generation() >= generation)
                .mapToLong(Rewinds.Rewind::offset)
                .min()
                .orElse(Long.MAX_VALUE);
        if (current.offset() > survivedTo) {
            return NONE;
        }
        return new Reserve(
                acceptedMs,
                generation,
                parts.stream()
                        .filter(part -> hasSurvived(part.checkpoint(), survivedTo, footing))
                        .map(part -> survivedTo == Long.MAX_VALUE
                                ? part
                                : new Part(part.bins(), footing.knowingAllVersions(part.checkpoint())))
                        .toList());
    }

    /// Whoever reads on from it checks its landmark, which also shows a loss that nobody has noticed. The id of a
    /// writer that the ledger has forgotten may be another's by now, and so may the files that it names.
    private static boolean hasSurvived(Checkpoint older, long survivedTo, Footing footing) {
        return older.landmark() != null
                && older.landmark().offset() < survivedTo
                && footing.writers().contains(older.id().writer());
    }

    public BinSet bins() {
        return parts.stream().map(Part::bins).reduce(BinSet.EMPTY, BinSet::union);
    }
}
