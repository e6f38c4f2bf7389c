package dev.tidewater.core.ledger;

import dev.tidewater.core.state.CheckpointId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// What the ledger says of one bin. Bins that agree share one instance.
///
/// @param tenures those that have not ended, oldest first; only the first may send output
/// @param newestGeneration of any tenure, ended or not; a tenure with a lower one has to release
/// @param pins the writers that hold the bin, as followers or for a tenure, each with the checkpoint kept for it
/// @param previous the checkpoint that the current one was built on, kept in case that is corrupt
public record BinStatus(
        List<Tenure> tenures,
        int newestGeneration,
        Map<Long, Checkpoint> pins,
        Checkpoint current,
        Checkpoint previous) {
    /// The tenure that has the right to send, once it knows its cut.
    public @Nullable Tenure head() {
        return tenures.isEmpty() ? null : tenures.getFirst();
    }

    /// The tenure that the bin will end up in, or null if the newest one has been fenced or there was none.
    public @Nullable Tenure newest() {
        return tenures.isEmpty() || tenures.getLast().generation() < newestGeneration ? null : tenures.getLast();
    }

    public boolean isHeadedBy(long writer) {
        return !tenures.isEmpty() && tenures.getFirst().writer().id() == writer;
    }

    public boolean hasTenure(long writer) {
        for (int i = 0; i < tenures.size(); i++) {
            if (tenures.get(i).writer().id() == writer) {
                return true;
            }
        }
        return false;
    }

    /// Whether the checkpoint's files are safe from collection.
    boolean keeps(CheckpointId id) {
        return id.equals(CheckpointId.ORIGIN)
                || kept().stream().anyMatch(kept -> kept.id().equals(id));
    }

    /// The checkpoints that are current, previous or pinned.
    public List<Checkpoint> kept() {
        List<Checkpoint> kept = new ArrayList<>(List.of(current, previous));
        kept.addAll(pins.values());
        return kept;
    }

    BinStatus followedBy(long writer) {
        return withPins(copy -> copy.putIfAbsent(writer, current));
    }

    BinStatus unpinned(long writer) {
        return withPins(copy -> copy.remove(writer));
    }

    BinStatus assigned(Tenure tenure) {
        List<Tenure> more = new ArrayList<>(tenures);
        more.add(tenure);
        return new BinStatus(List.copyOf(more), tenure.generation(), pins, current, previous)
                .followedBy(tenure.writer().id());
    }

    /// Ends some of a writer's tenures. If it keeps its pin, it goes on as a follower.
    BinStatus ended(Predicate<Tenure> which) {
        List<Tenure> rest = tenures.stream().filter(which.negate()).toList();
        return new BinStatus(rest, newestGeneration, pins, current, previous);
    }

    BinStatus unpinnedUnlessTenured(long writer) {
        return hasTenure(writer) ? this : unpinned(writer);
    }

    BinStatus published(Checkpoint checkpoint, CheckpointId base) {
        Checkpoint before = kept().stream()
                .filter(kept -> kept.id().equals(base))
                .findFirst()
                .orElse(previous);
        return new BinStatus(tenures, newestGeneration, pins, checkpoint, before)
                .withPins(copy -> copy.put(checkpoint.id().writer(), checkpoint));
    }

    private BinStatus withPins(Consumer<Map<Long, Checkpoint>> change) {
        Map<Long, Checkpoint> copy = new TreeMap<>(pins);
        change.accept(copy);
        return new BinStatus(tenures, newestGeneration, Collections.unmodifiableMap(copy), current, previous);
    }
}
