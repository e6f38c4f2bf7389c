package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/// Says where the lanes of a job have leapt past the present.
public final class Leaps {
    private Leaps() {}

    /// One lane that is ahead is reason enough to put a ceiling on all stamps, since the others may not have reported.
    ///
    /// @param aheadMs what a lane has last reported
    /// @param firstAhead for each lane of a source, the first offset whose stamp is still in the future
    public static Recovery.SetBack find(
            CoordinatorContext context,
            Collection<Lane> lanes,
            ToLongFunction<LaneId> aheadMs,
            long presentMs,
            Map<LaneId, Long> firstAhead,
            Set<String> givenUp) {
        Predicate<LaneId> isAhead = lane -> aheadMs.applyAsLong(lane) > AgreedClock.TOLERANCE_MS;
        long reachedMs = presentMs
                + lanes.stream().map(Lane::id).mapToLong(aheadMs).max().orElse(0);
        List<Sighting> leaps = new ArrayList<>();
        for (Lane lane : lanes) {
            Stage stage = context.layout().stage(lane.id().stage());
            Long first = firstAhead.get(lane.id());
            if (first != null && (context.layout().goesByStamps(stage) || isAhead.test(lane.id()))) {
                long offset = Math.max(first, unleaptBefore(context, lane.id(), presentMs));
                leaps.add(Sighting.leaptFrom(
                        stage.partition(lane.id().index()),
                        offset,
                        lane.ledger().all(),
                        presentMs,
                        reachedMs));
            }
        }
        if (leaps.isEmpty() || lanes.stream().map(Lane::id).noneMatch(isAhead)) {
            throw new RefusedException(RefusedException.Kind.INVALID, "no lane's time is ahead of the clocks");
        }
        return new Recovery.SetBack(leaps, reachedMs, givenUp);
    }

    /// Future stamps before a checkpoint that is not ahead have been overruled, or set back already.
    private static long unleaptBefore(CoordinatorContext context, LaneId lane, long presentMs) {
        return context.points()
                .startsIn(lane)
                .map(Footing.Start::current)
                .filter(checkpoint -> checkpoint.latestMs() <= presentMs + AgreedClock.TOLERANCE_MS)
                .max(Comparator.comparingLong(Checkpoint::latestMs))
                .map(Checkpoint::offset)
                .orElse(0L);
    }
}
