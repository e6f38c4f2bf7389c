package dev.tidewater.core.state;

import dev.tidewater.core.base.BinSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/// What a prefix of one lane's ledger still needs from the store.
///
/// A file may be deleted if no live checkpoint names it for a live bin, and either its writer is evicted or that
/// writer has since published the file's sequence number or a later one.
///
/// @param live the checkpoints that are current, previous or pinned, each with the bins for which it is
/// @param published the highest sequence number of each writer that has published
public record Retained(Map<CheckpointId, BinSet> live, Map<Long, Long> published, Set<Long> evicted) {
    /// The same, with a seed's files kept only while a live checkpoint names them.
    public Retained withoutSeed() {
        Set<Long> gone = new HashSet<>(evicted);
        gone.add(CheckpointId.SEED_WRITER);
        return new Retained(live, published, Set.copyOf(gone));
    }
}
