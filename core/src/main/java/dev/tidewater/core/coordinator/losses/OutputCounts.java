package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.Mark;
import dev.tidewater.core.ledger.Marks;
import dev.tidewater.core.ledger.OutputStart;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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
        List<Lane> counted =
                lanes.stream().filter(lane -> isCounted(layout, lane)).toList();
        counted.forEach(lane -> demandCounts(layout, lane));
        return counted.stream()
                .flatMap(lane -> of(layout, lane, logbook, each -> hasGapSince(each, logbook)))
                .toList();
    }

    static boolean isCounted(Layout layout, Lane lane) {
        return layout.stage(lane.id().stage()).kind() != Stage.Kind.BRIDGE;
    }

    /// A lane that is too large for marks has its counts told again in each term.
    private static void demandCounts(Layout layout, Lane lane) {
        long untold = lane.ledger().all().stream()
                .filter(bin -> lane.ledger().counts().place(bin) == null)
                .count();
        if (untold > 0 && !Marks.fit(layout.stage(lane.id().stage()))) {
            throw new RefusedException(
                    RefusedException.Kind.NOT_LEADER,
                    "%d bins of lane %s have yet to tell the leader their counts; try again shortly"
                            .formatted(untold, lane.id()));
        }
    }

    private static boolean hasGapSince(Logbook.Replaced replaced, Logbook logbook) {
        return logbook.accepted().stream()
                .filter(later -> later.number() > replaced.acceptance())
                .flatMap(later -> Stream.ofNullable(later.outcome()))
                .anyMatch(outcome -> outcome.gaps().contains(replaced.sink()));
    }

    /// Those of the lanes that have stopped, and whose ledgers show it.
    static Stream<OutputCount> finalOf(Layout layout, List<Lane> lanes, Logbook logbook) {
        return lanes.stream()
                .filter(lane -> lane.ledger().rewinds().lastRollback() != null
                        && lane.ledger().saving() != null
                        && !lane.ledger().lacksFinalCounts())
                .flatMap(lane -> of(layout, lane, logbook, _ -> true))
                .map(OutputCount::forGood);
    }

    private static Stream<OutputCount> of(
            Layout layout, Lane lane, Logbook logbook, Predicate<Logbook.Replaced> isNeeded) {
        List<Partition> sinks = layout.stage(lane.id().stage()).sinks(lane.id().index());
        return IntStream.range(0, sinks.size()).boxed().flatMap(sink -> {
            Map<Integer, List<OutputCount.Abandoned>> byBin = new HashMap<>();
            logbook.replacedIn(sinks.get(sink)).stream()
                    .filter(isNeeded)
                    .flatMap(each -> each.bins().stream())
                    .filter(each -> each.stage() == lane.id().stage())
                    .forEach(each -> byBin.computeIfAbsent(each.bin(), _ -> new ArrayList<>())
                            .addAll(each.runs()));
            return of(layout, lane, sink).map(count -> count.without(byBin.getOrDefault(count.bin(), List.of())));
        });
    }

    /// Those of one of a lane's sinks, as its ledger has them.
    static Stream<OutputCount> of(Layout layout, Lane lane, int sink) {
        Stage stage = layout.stage(lane.id().stage());
        Marks marks = lane.ledger().counts();
        Partition partition = stage.sinks(lane.id().index()).get(sink);
        OutputStart own = OutputStart.of(layout, lane.id(), lane.ledger(), sink);
        return IntStream.range(0, stage.binsPerLane()).boxed().flatMap(bin -> {
            Mark.Place place = marks.place(bin);
            return stage.series()
                    .in(sink)
                    .mapToObj(series -> new OutputCount(
                            partition.topic(),
                            partition.index(),
                            own.incarnation(),
                            stage.index(),
                            stage.strandNumber(
                                    lane.id().index(), bin, stage.series().strand(series)),
                            marks.records(bin, series),
                            place == null ? 0 : place.reachedMs(),
                            own.offset(),
                            own.timeMs(),
                            List.of()));
        });
    }
}
