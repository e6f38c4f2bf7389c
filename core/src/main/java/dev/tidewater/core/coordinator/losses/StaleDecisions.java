package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.ledger.StuckInput;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.resize.Takeover;
import java.util.function.Predicate;

/// Takes back what has been decided about inputs that may have failed only because of lost ones, so that the replay
/// tries them again. Output before a point's first seal counts on no decisions but the point's own.
record StaleDecisions(Damage damage) {
    /// Whether there are any, so that the point serves only under its first seal.
    boolean existSince(RestorePoint point, Lane lane, Footing present) {
        return present.rejections().kept().stream().anyMatch(isStale(point, lane, point.footing(lane.id())));
    }

    /// Removes them from the footing with which a lane goes on.
    Footing dropFrom(Footing start, RestorePoint point, Lane lane) {
        return start.withoutRejections(isStale(point, lane, start));
    }

    /// A bin that keeps its state, or has the output of a former layout, cannot decide again on what that holds.
    private Predicate<Rejection> isStale(RestorePoint point, Lane lane, Footing start) {
        if (!concern(lane)) {
            return _ -> false;
        }
        Takeover takeover = lane.ledger().takeover();
        int stage = lane.id().stage();
        long fromMs =
                takeover == null || damage.layout().stage(stage).isAdded() ? Long.MIN_VALUE : takeover.timeMs(stage);
        return point.footing(lane.id())
                .rejections()
                .lacks()
                .and(each -> each.input().timeMs() >= fromMs
                        && each.input().timeMs() > start.of(each.bin()).latestMs());
    }

    /// A parked input could otherwise be skipped for a hang that no longer happens.
    void retryParked(Lane lane) {
        lane.ledger()
                .stuck()
                .open()
                .filter(input -> concern(lane) && input.phase().parks() && input.phase() != StuckInput.Phase.FORCED)
                .forEach(input -> lane.retry(input.id(), input.limitMs()));
    }

    /// A worker of an earlier release would still go by the decisions that it has read before.
    private boolean concern(Lane lane) {
        return lane.ledger().format() >= Formats.SIXTH
                && damage.takesInputOf(damage.layout().stage(lane.id().stage()));
    }
}
