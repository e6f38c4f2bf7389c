package dev.tidewater.core.resize;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// The layout that a resize replaces, and what its accepted losses still mean in the logs that both use. It needs
/// format 6.
///
/// @param acceptances how many there have been
/// @param rollback see [Rewinds#rollbackNumber]
/// @param pasts by stage and lane. It is empty if there has been no loss.
public record Predecessor(int incarnation, int acceptances, int rollback, Map<Integer, List<Past>> pasts) {
    /// What holds of a lane's [Rewinds] beyond the resize's savepoint.
    ///
    /// @param remadeBy the last rollback that had the lane's copies and frontiers made again, or 0.
    ///     A writer that slept through it may still append some.
    /// @param reused the losses by which the origins of copies are raised
    public record Past(int remadeBy, List<Rewinds.Rewind> reused) {}

    public static Predecessor of(int incarnation, int acceptances, SortedMap<LaneId, Rewinds> lanes) {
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
                rewinds.all().stream().map(Rewinds.Rewind::handedOn).toList());
    }

    /// What a successor's lane begins with. None of its output is in doubt.
    ///
    /// @param sinkOffsets where that output begins
    public Rewinds rewindsOf(Stage stage, int lane, List<Long> sinkOffsets) {
        List<Past> former = pasts.get(stage.index());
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
                IntStream.of(remadeBy, rollback)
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

    /// A successor's spec, with this in it.
    public JobSpec addTo(JobSpec spec) {
        Restoration start = requireNonNull(spec.restoration());
        Restoration.Inheritance old = start.inheritance();
        return spec.restoredBy(start.with(
                start.state(),
                old.with(old.firstSizes(), requireNonNull(old.resizing()).after(this))));
    }
}
