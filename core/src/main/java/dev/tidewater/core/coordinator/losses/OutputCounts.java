package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.Mark;
import dev.tidewater.core.ledger.Marks;
import dev.tidewater.core.ledger.OutputStart;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/// Reads the [OutputCount]s from the lanes' marks.
final class OutputCounts {
    private OutputCounts() {}

    /// @throws RefusedException unless the marks are those of the job's present history, after an acceptance
    static List<OutputCount> of(Layout layout, List<Lane> lanes, Logbook logbook) {
        if (!logbook.open().isEmpty()) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID,
                    "a loss is open, and accepting it may lower the counts; first see `tidewater accept-loss`");
        }
        if (!lanes.stream().allMatch(Lane::isOpen)) {
            throw new RefusedException(
                    RefusedException.Kind.NOT_LEADER, "the leader has not read every ledger yet; try again shortly");
        }
        if (lanes.stream().anyMatch(lane -> lane.ledger().rewinds().lastRollback() == null)) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID, "there are counts only once this release has accepted a loss");
        }
        return lanes.stream()
                .filter(lane -> layout.stage(lane.id().stage()).kind() != Stage.Kind.BRIDGE)
                .flatMap(lane -> of(layout, lane).stream())
                .toList();
    }

    /// Those of a layout that has been undone.
    static List<OutputCount> noneOf(Layout layout) {
        List<OutputCount> counts = new ArrayList<>();
        int incarnation = layout.spec().incarnation();
        for (LaneId lane : layout.lanes()) {
            Stage stage = layout.stage(lane.stage());
            for (Partition sink : stage.sinks(lane.index())) {
                for (int bin = 0; stage.kind() != Stage.Kind.BRIDGE && bin < stage.binsPerLane(); bin++) {
                    counts.add(new OutputCount(
                            sink.topic(),
                            sink.index(),
                            incarnation,
                            stage.index(),
                            stage.binNumber(lane.index(), bin),
                            0,
                            OutputCount.FOR_GOOD,
                            0,
                            0));
                }
            }
        }
        return counts;
    }

    /// Those of the lanes that have stopped, and whose ledgers show it.
    static Stream<OutputCount> finalOf(Layout layout, List<Lane> lanes) {
        return lanes.stream()
                .filter(lane -> lane.ledger().rewinds().lastRollback() != null
                        && lane.ledger().saving() != null
                        && !lane.ledger().lacksFinalCounts())
                .flatMap(lane -> of(layout, lane).stream())
                .map(OutputCount::forGood);
    }

    private static List<OutputCount> of(Layout layout, Lane lane) {
        Stage stage = layout.stage(lane.id().stage());
        Marks marks = lane.ledger().counts();
        List<Partition> sinks = stage.sinks(lane.id().index());
        List<OutputCount> counts = new ArrayList<>();
        for (int sink = 0; sink < sinks.size(); sink++) {
            OutputStart own = OutputStart.of(layout, lane.id(), lane.ledger(), sink);
            for (int bin = 0; bin < stage.binsPerLane(); bin++) {
                Mark.Place place = marks.place(bin);
                counts.add(new OutputCount(
                        sinks.get(sink).topic(),
                        sinks.get(sink).index(),
                        own.incarnation(),
                        stage.index(),
                        stage.binNumber(lane.id().index(), bin),
                        marks.records(bin, sink),
                        place == null ? 0 : place.reachedMs(),
                        own.offset(),
                        own.timeMs()));
            }
        }
        return counts;
    }
}
