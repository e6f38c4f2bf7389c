package dev.tidewater.core.ledger;

import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Predecessor;
import dev.tidewater.core.model.Predecessor.Past;
import dev.tidewater.core.model.Rewind;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// Carries the [Rewinds] of a job's lanes across a resize, in its [Predecessor].
public final class InheritedRewinds {
    private InheritedRewinds() {}

    public static Predecessor handOn(int incarnation, int acceptances, SortedMap<LaneId, Rewinds> lanes) {
        Map<Integer, List<Past>> pasts = new TreeMap<>();
        if (!lanes.values().stream().allMatch(Rewinds.NONE::equals)) {
            lanes.forEach((lane, rewinds) ->
                    pasts.computeIfAbsent(lane.stage(), _ -> new ArrayList<>()).add(pastOf(rewinds)));
        }
        return new Predecessor(
                incarnation,
                acceptances,
                lanes.values().stream().mapToInt(Rewinds::rollbackNumber).reduce(0, Math::max),
                pasts);
    }

    private static Past pastOf(Rewinds rewinds) {
        return new Past(
                rewinds.rollbacks().stream()
                        .filter(each -> each.passed() != null)
                        .mapToInt(Rollback::number)
                        .reduce(0, Math::max),
                rewinds.all().stream().map(Rewind::handedOn).toList());
    }

    /// What a successor's lane begins with. None of its output is in doubt.
    ///
    /// @param sinkOffsets where that output begins
    static Rewinds of(Predecessor predecessor, Stage stage, int lane, List<Long> sinkOffsets) {
        List<Past> former = predecessor.pasts().get(stage.index());
        if (former == null) {
            return Rewinds.NONE;
        }
        Past past = former.get(lane % former.size());
        int remadeBy = stage.kind() == Stage.Kind.SOURCE ? past.remadeBy() : 0;
        List<Offsets> noDoubts =
                sinkOffsets.stream().map(offset -> new Offsets(offset, offset)).toList();
        Offsets fromStart = new Offsets(Offsets.BEFORE_ALL, Offsets.BEFORE_ALL);
        return new Rewinds(
                lane < former.size() && stage.kind() != Stage.Kind.EXCHANGE ? past.reused() : List.of(),
                IntStream.of(remadeBy, predecessor.rollback())
                        .filter(number -> number > 0)
                        .distinct()
                        .mapToObj(number -> new Rollback(
                                number,
                                0,
                                number == remadeBy ? fromStart : null,
                                noDoubts,
                                0,
                                null,
                                List.of(),
                                null,
                                null,
                                null,
                                null))
                        .toList());
    }
}
