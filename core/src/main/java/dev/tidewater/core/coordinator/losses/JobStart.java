package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.PointId;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.logbook.Seal;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.state.CheckpointId;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// The job's start, as a place to go back to.
final class JobStart {
    private JobStart() {}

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

    /// A resized job's first state. It is empty if the losses reach what only the former layout could make again: the
    /// sources' copies and frontiers, or the table log.
    static Optional<RestorePoint> ofResized(Damage damage, List<Lane> lanes) {
        Layout layout = damage.layout();
        if (layout.spec().resizing() == null
                || damage.hitsTables()
                || damage.hasDivergence()
                || layout.stages().stream()
                        .anyMatch(stage -> stage.kind() == Stage.Kind.SOURCE && damage.hitsSourceOf(stage))) {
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

    private static RestorePoint pointOf(Layout layout, List<Lane> lanes, List<Sighting> landmarks) {
        List<Seal.End> starts = lanes.stream()
                .map(Lane::id)
                .flatMap(lane -> {
                    Stage stage = layout.stage(lane.stage());
                    return Stream.concat(Stream.of(stage.partition(lane.index())), stage.sinks(lane.index()).stream());
                })
                .distinct()
                .map(partition -> new Seal.End(partition, layout.spec().startOffset(partition)))
                .toList();
        Seal seal = new Seal(new PointId(0, 0, 0), Outcome.JOBS_START, 0, starts, landmarks);
        return new RestorePoint(
                seal, RestorePoints.byStage(layout, lanes, lane -> lane.ledger().firstFooting()), null);
    }

    private static boolean followsFromInput(Footing present) {
        return present.rewinds().all().isEmpty() && !present.writers().contains(CheckpointId.SEED_WRITER);
    }
}
