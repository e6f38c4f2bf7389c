package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LaneLogs;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.graph.PartitionKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/// The partitions that lanes read and that have lost records, with the offsets where their new records begin.
///
/// Only the operator can say that for a partition that producers write. In Tidewater's own lanes it is enough to read
/// again from a place that is known to have survived, since bins drop repeats there.
///
/// @param earlyCopies remembers the answers of [#earlyCopiesFrom]
record LostInput(
        Recovery.KeepState word,
        List<RestorePoint> points,
        Damage damage,
        Remains remains,
        Map<LaneId, Long> earlyCopies) {
    static final long NO_EARLY_COPY = Long.MAX_VALUE;

    /// @throws CompletionException unless the operator has given an offset for just the partitions that need one
    static LostInput of(Recovery.KeepState word, List<RestorePoint> points, Damage damage, Remains remains) {
        LostInput input = new LostInput(word, points, damage, remains, new HashMap<>());
        List<Partition> lost = damage.layout().lanes().stream()
                .flatMap(input::readBy)
                .distinct()
                .toList();
        for (String name : word.inputFrom().keySet()) {
            if (lost.stream().noneMatch(each -> name.equals(each.toString()) || name.equals(each.topic()))) {
                throw refusal("--input-from names %s, but the input that has lost records is %s".formatted(name, lost));
            }
        }
        List<String> lacking = damage.layout().lanes().stream()
                .filter(lane -> !input.isDerived(lane))
                .flatMap(input::readBy)
                .distinct()
                .filter(each -> Recovery.declared(word, each) == null)
                .map(each -> each + "=OFFSET")
                .toList();
        if (!lacking.isEmpty()) {
            throw refusal("say where the records begin that have come since the loss, with --input-from "
                    + String.join(",", lacking) + ". Write `end` if there are none, and `start` if all are new");
        }
        return input;
    }

    boolean includes(Partition partition) {
        return stillLost().anyMatch(partition::equals);
    }

    /// Whether a source's lanes, or the topic that is bridged to them, are among the partitions.
    boolean hitsSourceOf(Stage stage) {
        return damage.layout().stages().stream()
                .filter(other -> other.root() == stage.root())
                .anyMatch(other -> stillLost().anyMatch(other::reads));
    }

    /// Whether a checkpoint may hold some of what its lane's partition has lost.
    boolean isHeldBy(Checkpoint checkpoint, Partition input) {
        Landmark seen = checkpoint.landmark();
        return includes(input)
                && (seen == null
                        ? checkpoint.offset() > survivedTo(input)
                        : remains.hasLost(new Sighting(input, seen)));
    }

    /// Has a checkpoint read the new records, unless it has done so, as one behind a hole has.
    Checkpoint fit(Checkpoint old, Partition input) {
        Landmark seen = old.landmark();
        return isHeldBy(old, input) && (seen == null || !remains.hasRegained(new Sighting(input, seen)))
                ? old.with(Math.min(old.offset(), newFrom(input)), old.sinkOffsets(), null)
                : old;
    }

    /// No record before this offset has come since the loss. `end` says that only of producers' records.
    long survivedTo(Partition input) {
        boolean isEnd = Objects.equals(Recovery.declared(word, input), Recovery.KeepState.END) && !isCopiedTo(input);
        return isEnd ? lastSealed(input) : newFrom(input);
    }

    /// The stamp of the first record since a loss, or [Long#MAX_VALUE].
    long firstNewMs(Partition input) {
        return remains.stampMs(input, newFrom(input));
    }

    /// Whether a checkpoint of one lane may hold the copy of a record that another has had since its loss. Only a lane
    /// that has lost nothing itself can prove that it has had no such copy.
    boolean mayHaveReadNewCopy(Checkpoint checkpoint, Partition home, Partition origin) {
        long newMs = firstNew(origin).stampMs();
        FirstRecord.Kind copy = new FirstRecord.CopySince(origin.index(), newMs);
        return newMs <= checkpoint.latestMs()
                && (includes(home)
                        || remains.first(home, lastSealed(home), copy).offset() < checkpoint.offset());
    }

    /// The first that a producer has sent since the loss.
    private FirstRecord.Found firstNew(Partition input) {
        return remains.first(input, newFrom(input), new FirstRecord.Original());
    }

    /// The first offset at which a home lane may have had an early copy, or [#NO_EARLY_COPY]. A bridge makes those
    /// if it never saw what its topic has lost, and copies new records before it is halted. They get other origins
    /// from now on, and so would not look like repeats.
    ///
    /// @param rollback the number of the lane's last one
    long earlyCopiesFrom(LaneId home, int rollback) {
        Partition copies = damage.layout().stage(home.stage()).partition(home.index());
        return earlyCopies.computeIfAbsent(
                home,
                _ -> damage.layout().lanes().stream()
                        .filter(lane -> new LaneLogs(damage.layout(), lane).copiesTo(copies))
                        .flatMap(this::readBy)
                        .distinct()
                        .mapToLong(bridged -> firstEarlyCopy(bridged, copies, rollback))
                        .reduce(NO_EARLY_COPY, Math::min));
    }

    /// Compares the lane's first copy from a reused offset with the record that is there now. If they differ, its ferry
    /// saw what was lost. A lane that has lost records and has no such copy left proves nothing.
    private long firstEarlyCopy(Partition bridged, Partition home, int rollback) {
        FirstRecord.Found original = firstNew(bridged);
        long end = remains.end(bridged);
        if (original.offset() >= end) {
            return NO_EARLY_COPY;
        }
        long unknownFrom = includes(home) ? survivedTo(home) : NO_EARLY_COPY;
        for (long from = lastSealed(home); original.offset() < end; ) {
            FirstRecord.Found copy =
                    remains.first(home, from, new FirstRecord.CopyFrom(bridged.index(), original.offset(), rollback));
            if (copy.offset() >= remains.end(home)) {
                break;
            }
            if (copy.originOffset() < 0) { // The search has met a gap.
                return Math.min(copy.offset(), unknownFrom);
            }
            if (copy.originOffset() >= end) {
                return NO_EARLY_COPY;
            }
            original = remains.first(bridged, copy.originOffset(), new FirstRecord.Original());
            if (original.offset() == copy.originOffset()) {
                boolean isKeyless = PartitionKeys.areGiven(damage.layout().graph(), bridged.topic());
                return copy.mayBeCopyOf(original, isKeyless) ? Math.min(copy.offset(), unknownFrom) : NO_EARLY_COPY;
            }
            from = copy.offset() + 1; // Compaction or a transaction has left nothing to compare it with.
        }
        return unknownFrom;
    }

    /// How far a lane reached at the last seal that it still holds. No seal is taken after a loss that the leader sees.
    long lastSealed(Partition lane) {
        return damage.survivedTo(lane, points, remains);
    }

    long newFrom(Partition input) {
        long end = remains.end(input);
        Long declared = Recovery.declared(word, input);
        long from = declared != null ? declared : lastSealed(input);
        if (from > end && from != Recovery.KeepState.END) {
            throw refusal("%s ends at offset %d, so its new records cannot begin at %d".formatted(input, end, from));
        }
        return remains.firstFrom(input, Math.min(from, end));
    }

    Stream<Partition> readBy(LaneId lane) {
        return stillLost().filter(new LaneLogs(damage.layout(), lane)::isInput);
    }

    /// The brokers may have been given the right disk since.
    private Stream<Partition> stillLost() {
        return damage.losses().stream()
                .filter(lost -> lost.hasGoneBack() && !remains.hasRegained(lost))
                .map(Sighting::partition);
    }

    private boolean isDerived(LaneId lane) {
        Stage stage = damage.layout().stage(lane.stage());
        return stage.kind() == Stage.Kind.EXCHANGE
                || damage.layout().hasSourceTime(stage)
                || lane.index() >= stage.partitions();
    }

    private boolean isCopiedTo(Partition input) {
        return damage.layout().stages().stream()
                .anyMatch(stage ->
                        stage.topic().equals(input.topic()) && damage.layout().hasSourceTime(stage));
    }

    private static CompletionException refusal(String why) {
        return new CompletionException(why, null);
    }
}
