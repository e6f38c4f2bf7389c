package dev.tidewater.core.logbook;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Widening;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// A place to which the whole job can go back: checkpoints of every bin, and a [Seal] that was taken after them.
///
/// @param footings by stage and then by lane. Their previous checkpoints are the same as their current ones.
/// @param proven the newest earlier point whose files had been read back, if there was one
public record RestorePoint(
        Seal seal, List<List<Footing>> footings, @Nullable PointId proven) implements Logbook.Sealed {

    @Override
    public PointId id() {
        return seal.id();
    }

    @Override
    public String name() {
        return "point-" + id();
    }

    public long takenMs() {
        return seal.takenMs();
    }

    public List<LaneId> lanes() {
        return IntStream.range(0, footings.size())
                .boxed()
                .flatMap(stage ->
                        IntStream.range(0, footings.get(stage).size()).mapToObj(index -> new LaneId(stage, index)))
                .toList();
    }

    public Footing footing(LaneId lane) {
        return footings.get(lane.stage()).get(lane.index());
    }

    /// For each sink, exchange and source's lane, the first offset that the point does not vouch for.
    public Map<Partition, Long> keepOffsets() {
        return seal.ends().stream().collect(Collectors.toUnmodifiableMap(Seal.End::partition, Seal.End::offset));
    }

    /// The point is whole while none of these is lost.
    public List<Sighting> landmarks() {
        return seal.landmarks();
    }

    /// The same in a job that may have gained sinks and stages since. Those were at their beginnings.
    public RestorePoint in(Layout layout) {
        List<List<Footing>> all = layout.stages().stream()
                .map(stage -> IntStream.range(0, stage.lanes())
                        .mapToObj(index -> new LaneId(stage.index(), index))
                        .map(lane -> stage.index() < footings.size()
                                ? new Widening(stage).of(footing(lane))
                                : new LaneLedger(layout, lane).firstFooting())
                        .toList())
                .toList();
        return new RestorePoint(seal, all, proven);
    }

    /// The same checkpoints under a later seal.
    public RestorePoint under(Seal later) {
        return new RestorePoint(later, footings, proven);
    }

    /// The same with some of a lane's bins from an earlier point.
    public RestorePoint with(LaneId lane, BinSet bins, RestorePoint earlier) {
        List<Footing> stage = new ArrayList<>(footings.get(lane.stage()));
        stage.set(
                lane.index(),
                earlier.footing(lane).with(footing(lane).startsWithout(bins)).withRejectionsOf(footing(lane)));
        List<List<Footing>> all = new ArrayList<>(footings);
        all.set(lane.stage(), stage);
        return new RestorePoint(seal, all, proven);
    }

    /// Whether that would repeat all of the lane's past.
    public boolean canTake(LaneId lane, RestorePoint earlier) {
        return earlier.id().compareTo(id()) < 0
                && earlier.id().acceptances() == id().acceptances()
                && lane.stage() < earlier.footings.size()
                && !footing(lane)
                        .rejections()
                        .lacksSomeSince(earlier.footing(lane).rejections());
    }
}
