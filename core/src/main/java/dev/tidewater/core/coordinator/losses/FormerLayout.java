package dev.tidewater.core.coordinator.losses;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.retention.PointCatalog;
import dev.tidewater.core.coordinator.retention.Reach;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/// A layout that a resize has replaced, as its logbook shows it.
///
/// @param stop has the takeover and what the layout has left
/// @param points newest first
record FormerLayout(
        Layout layout, List<Logbook.Entry> entries, Logbook logbook, Logbook.Stopped stop, List<RestorePoint> points) {
    /// Empty if the logbook has lost the layout's end.
    ///
    /// @param present any later layout
    static Optional<FormerLayout> read(List<Logbook.Entry> entries, Layout present, Clock clock) {
        Logbook logbook = new Logbook(entries);
        Logbook.Stopped stop = logbook.stopped();
        if (stop == null || stop.estate() == null) {
            return Optional.empty();
        }
        Layout layout = new Layout(present.graph(), stop.estate().spec());
        Takeover takeover = requireNonNull(requireNonNull(stop.resize()).takeover());
        PointCatalog catalog = new PointCatalog(0, new Reach(0), clock);
        catalog.addAll(entries.stream()
                .filter(Logbook.Sealed.class::isInstance)
                .map(Logbook.Sealed.class::cast)
                .filter(each -> logbook.descendsFrom(each.id()))
                .toList());
        return Optional.of(new FormerLayout(
                layout,
                entries,
                logbook,
                stop,
                catalog.newestFirst().stream()
                        .filter(point -> precedes(point, takeover, layout))
                        .toList()));
    }

    /// A leader goes on sealing until it hears of the takeover. Such a seal vouches for the successor's copies and
    /// output.
    private static boolean precedes(RestorePoint point, Takeover takeover, Layout layout) {
        Map<Partition, Long> ends = point.keepOffsets();
        return point.lanes().stream().allMatch(lane -> {
            Stage stage = layout.stage(lane.stage());
            return (stage.kind() != Stage.Kind.SOURCE
                            || ends.getOrDefault(stage.partition(lane.index()), 0L) <= takeover.endFor(lane))
                    && stage.sinks(lane.index()).stream()
                            .allMatch(sink -> ends.getOrDefault(sink, 0L) <= takeover.endOf(sink));
        });
    }

    /// Its first state, if its own leader would go back there.
    Optional<RestorePoint> start(Damage damage, Remains remains) {
        if (points.isEmpty() || !logbook.descendsFrom(JobStart.idOf(layout))) {
            return Optional.empty();
        }
        List<Footing> newest =
                points.getFirst().footings().stream().flatMap(List::stream).toList();
        return JobStart.ofFirstLayout(logbook, damage, points, newest, remains);
    }

    int incarnation() {
        return layout.spec().incarnation();
    }

    /// For how long it ran. See [Seal#ledMs].
    long ledMs() {
        return points.isEmpty() ? 0 : points.getFirst().seal().ledMs();
    }

    /// Adds the first offsets that its points need, and returns the earliest time.
    long addNeeds(Map<Partition, Long> offsets) {
        long fromMs = Long.MAX_VALUE;
        for (RestorePoint point : points.stream().map(each -> each.in(layout)).toList()) {
            for (LaneId lane : point.lanes()) {
                Stage stage = layout.stage(lane.stage());
                Footing footing = point.footing(lane);
                if (stage.kind() != Stage.Kind.BRIDGE) {
                    Partition input = stage.partition(
                            new Splice(layout, lane).laneAt(footing.firstRead()).index());
                    offsets.merge(input, Splice.inPartition(footing.firstRead()), Math::min);
                    offsets.merge(stage.partition(lane.index()), Math.max(0, footing.firstRead()), Math::min);
                    List<Partition> sinks = stage.sinks(lane.index());
                    for (Checkpoint checkpoint : footing.checkpoints().toList()) {
                        fromMs = Math.min(fromMs, checkpoint.timeMs());
                        IntStream.range(0, sinks.size())
                                .forEach(sink -> offsets.merge(
                                        sinks.get(sink),
                                        checkpoint.sinkOffsets().get(sink),
                                        Math::min));
                    }
                }
            }
        }
        return fromMs;
    }
}
