package dev.tidewater.core.coordinator.losses;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.PointId;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.logbook.Seal;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Predecessor;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.state.CheckpointId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The job's start, as a place to go back to.
final class JobStart {
    private JobStart() {}

    /// It precedes all of a layout's points, and follows the acceptances of the former ones.
    static PointId idOf(Layout layout) {
        Predecessor former = Resizing.predecessorIn(layout.spec());
        return new PointId(former == null ? 0 : former.acceptances(), 0, 0);
    }

    /// Empty if the job's state does not follow from its input alone.
    static Optional<RestorePoint> asPoint(Layout layout, List<Lane> lanes) {
        return asPoint(
                layout,
                lanes,
                lanes.stream().map(lane -> lane.ledger().footing()).toList());
    }

    /// @param presents the lanes' footings, which may be newer than their ledgers'
    static Optional<RestorePoint> asPoint(Layout layout, List<Lane> lanes, Collection<Footing> presents) {
        if (layout.spec().hadOtherCodecs()
                || layout.spec().resizing() != null
                || !presents.stream().allMatch(JobStart::followsFromInput)) {
            return Optional.empty();
        }
        return Optional.of(pointOf(layout, lanes, List.of()));
    }

    /// The first state of a layout that no resize has made. It needs none of that layout's ledgers.
    static Optional<RestorePoint> ofFirstLayout(
            Logbook logbook, Damage damage, List<RestorePoint> points, Collection<Footing> presents, Remains remains) {
        return ofRestored(logbook, damage, remains).or(() -> ofNew(damage, points, presents, remains));
    }

    /// A new job's first state, which is empty and so holds no lost input. It serves only while some bin could still go
    /// back there. An older job may have trimmed input, which a partition that was emptied no longer shows.
    ///
    /// @param presents the lanes' footings, which may be newer than their ledgers'
    private static Optional<RestorePoint> ofNew(
            Damage damage, List<RestorePoint> points, Collection<Footing> presents, Remains remains) {
        Layout layout = damage.layout();
        boolean isYoung = points.isEmpty()
                ? RestorePoints.hasOrigin(List.of(List.copyOf(presents)))
                : RestorePoints.hasOrigin(points.getLast().footings());
        if (!isYoung
                || layout.spec().restoration() != null
                || layout.spec().resizing() != null
                || layout.spec().hadOtherCodecs()
                || presents.stream().anyMatch(JobStart::isSeeded)
                || !hasAllOriginals(layout, remains)
                || !damage.losses().stream()
                        .map(Sighting::partition)
                        .filter(damage::hasGoneBack)
                        .allMatch(partition -> keepsItsStart(partition, damage, points, remains))) {
            return Optional.empty();
        }
        return Optional.of(pointOf(layout, List.of()));
    }

    /// Without a seal, any of a bridge's copies may have to be made again.
    private static boolean hasAllOriginals(Layout layout, Remains remains) {
        return layout.stages().stream()
                .filter(stage -> stage.kind() == Stage.Kind.BRIDGE)
                .flatMap(stage -> IntStream.range(0, remains.partitions(stage.topic()))
                        .mapToObj(index -> new Partition(stage.topic(), index)))
                .allMatch(partition -> {
                    long start = layout.spec().startOffset(partition);
                    return remains.firstFrom(partition, start) == start;
                });
    }

    /// New records may have taken the offsets that the job passes over, or that a keyed table loads first.
    private static boolean keepsItsStart(
            Partition partition, Damage damage, List<RestorePoint> points, Remains remains) {
        JobSpec spec = damage.layout().spec();
        long start = spec.startOffset(partition);
        List<Long> loaded = spec.loadedBefore().getOrDefault(partition.topic(), List.of());
        return (start == 0 || start <= damage.survivedTo(partition, points, remains))
                && (partition.index() >= loaded.size() || loaded.get(partition.index()) <= remains.end(partition));
    }

    /// A restored job's first state, under the landmarks of its savepoint. It is empty if the table log no longer
    /// begins with the savepoint's rows.
    private static Optional<RestorePoint> ofRestored(Logbook logbook, Damage damage, Remains remains) {
        Layout layout = damage.layout();
        Logbook.Restored start = logbook.restored();
        if (start == null || !layout.tableLogs().stream().allMatch(log -> beginsWith(log, start.rows(), remains))) {
            return Optional.empty();
        }
        return Optional.of(pointOf(layout, start.landmarks()));
    }

    private static boolean beginsWith(Partition log, List<Integer> rows, Remains remains) {
        return remains.firstFrom(log, 0) == 0
                && IntStream.range(0, rows.size())
                        .allMatch(offset -> remains.first(log, offset, new FirstRecord.Any())
                                        .print()
                                        .value()
                                == rows.get(offset));
    }

    /// A resized job's first state, as if it had been sealed at the takeover. It is empty if the losses may reach what
    /// only the former layout could make again: its lanes' copies and frontiers, or the table log.
    static Optional<RestorePoint> ofResized(Damage damage, List<Lane> lanes) {
        Layout layout = damage.layout();
        Resizing resizing = layout.spec().resizing();
        if (resizing == null
                || damage.followsUnknown()
                || damage.hitsTables()
                || damage.hasDivergence()
                || damage.stops()
                || damage.losses().stream().anyMatch(lost -> wasReadBefore(resizing, layout, lost.partition()))) {
            return Optional.empty();
        }
        // A sink may have lost the former layout's output, too.
        List<Sighting> inSinks = damage.losses().stream()
                .filter(lost -> layout.lanes().stream()
                        .anyMatch(lane ->
                                layout.stage(lane.stage()).sinks(lane.index()).contains(lost.partition())))
                .toList();
        return Optional.of(pointOf(layout, lanes, inSinks));
    }

    private static boolean wasReadBefore(Resizing resizing, Layout layout, Partition partition) {
        return layout.stages().stream()
                .filter(stage -> stage.reads(partition))
                .anyMatch(stage -> switch (stage.kind()) {
                    case SOURCE -> partition.index() < resizing.formerLanes() || layout.resizingOf(stage) == null;
                    case BRIDGE -> true;
                    case EXCHANGE -> false;
                });
    }

    private static RestorePoint pointOf(Layout layout, List<Sighting> landmarks) {
        return pointOf(layout, id -> new LaneLedger(layout, id), landmarks);
    }

    private static RestorePoint pointOf(Layout layout, List<Lane> lanes, List<Sighting> landmarks) {
        Map<LaneId, LaneLedger> ledgers = lanes.stream().collect(Collectors.toMap(Lane::id, Lane::ledger));
        return pointOf(layout, id -> requireNonNull(ledgers.get(id)), landmarks);
    }

    private static RestorePoint pointOf(Layout layout, Function<LaneId, LaneLedger> ledgers, List<Sighting> landmarks) {
        List<Seal.End> ends = layout.lanes().stream()
                .flatMap(id -> Stream.concat(
                        Stream.of(inputEndOf(layout, id, ledgers.apply(id))),
                        layout.stage(id.stage()).sinks(id.index()).stream()
                                .map(sink -> new Seal.End(sink, layout.spec().startOffset(sink)))))
                .distinct()
                .toList();
        List<List<Footing>> footings = layout.stages().stream()
                .map(stage -> IntStream.range(0, stage.lanes())
                        .mapToObj(index ->
                                ledgers.apply(new LaneId(stage.index(), index)).firstFooting())
                        .toList())
                .toList();
        return new RestorePoint(new Seal(idOf(layout), Outcome.JOBS_START, 0, ends, landmarks), footings, null);
    }

    /// Where the records begin that this layout has derived, and that it can therefore make again.
    private static Seal.End inputEndOf(Layout layout, LaneId id, LaneLedger ledger) {
        Stage stage = layout.stage(id.stage());
        Partition input = stage.partition(id.index());
        Takeover takeover = ledger.takeover();
        if (takeover == null || stage.kind() != Stage.Kind.SOURCE) {
            return new Seal.End(input, layout.spec().startOffset(input));
        }
        return new Seal.End(input, ledger.splice().former().equals(id) ? takeover.endFor(id) : 0);
    }

    private static boolean followsFromInput(Footing present) {
        return present.rewinds().all().isEmpty() && !isSeeded(present);
    }

    private static boolean isSeeded(Footing present) {
        return present.writers().contains(CheckpointId.SEED_WRITER);
    }
}
