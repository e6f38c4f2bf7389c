package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.ledger.StuckInput;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.logbook.Seal;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.internal.guard.InputId;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Takes back what has been decided about inputs that may have failed only because of lost ones, so that the replay
/// tries them again. Output before a point's first seal counts on no decisions but the point's own.
///
/// @param damage only what is [Damage#stillMissing]
/// @param sound these and their lanes' earlier ones were made on input that has all survived, and so they stay
record StaleDecisions(Damage damage, List<Seal.Decided> sound, Remains remains) {
    /// Whether there are any, so that the point serves only under its first seal.
    boolean existSince(RestorePoint point, Lane lane, Footing present) {
        Footing then = point.footing(lane.id());
        return present.rejections().kept().stream()
                .anyMatch(then.rejections().lacks().and(isDecidedAnew(lane, then, present)));
    }

    /// Removes them from the footing with which a lane goes on.
    ///
    /// @param point if it is null, later stages keep what they were sent, and so their senders keep their decisions
    Footing dropFrom(Footing start, @Nullable RestorePoint point, Lane lane) {
        if (point != null) {
            return start.withoutRejections(
                    point.footing(lane.id()).rejections().lacks().and(isDecidedAnew(lane, start, start)));
        }
        boolean isLast = damage.layout().stage(lane.id().stage()).channels().stream()
                .noneMatch(Channel.Exchange.class::isInstance);
        boolean doubtsAll = !damage.losses().isEmpty();
        return isLast && doubtsAll ? start.withoutRejections(isDecidedAnew(lane, start, start)) : start;
    }

    /// A bin that keeps its state, or has the output of a former layout, cannot decide again on what that holds.
    ///
    /// @param present has all of the lane's decisions
    private Predicate<Rejection> isDecidedAnew(Lane lane, Footing start, Footing present) {
        if (!concern(lane)) {
            return _ -> false;
        }
        Takeover takeover = lane.ledger().takeover();
        int stage = lane.id().stage();
        long fromMs =
                takeover == null || damage.layout().stage(stage).isAdded() ? Long.MIN_VALUE : takeover.timeMs(stage);
        Set<InputId> staying = sound.stream()
                .filter(last -> last.lane().equals(lane.id()))
                .flatMap(last -> present.rejections().through(last.input()))
                .collect(Collectors.toSet());
        return each -> !staying.contains(each.input())
                && each.input().timeMs() >= fromMs
                && each.input().timeMs() > start.of(each.bin()).latestMs()
                && !precedesLoss(each, lane);
    }

    /// Whether an event has survived with all that came before it, although no seal may say so. That can be told only
    /// in a lane that goes by its brokers' stamps, where a record that took a lost one's offset has a later stamp.
    private boolean precedesLoss(Rejection decision, Lane lane) {
        Stage stage = damage.layout().stage(lane.id().stage());
        Partition input = stage.partition(lane.id().index());
        return decision.offset() != Rejection.NO_OFFSET
                && damage.layout().goesByStamps(stage)
                && damage.liesBehind(stage, input, decision.offset())
                && remains.stampMs(input, decision.offset()) == decision.input().timeMs();
    }

    /// A parked input could otherwise be skipped for a hang that no longer happens.
    void retryParked(Lane lane) {
        lane.ledger()
                .stuck()
                .open()
                .filter(input -> concern(lane) && input.phase().parks() && input.phase() != StuckInput.Phase.FORCED)
                .forEach(input -> lane.retry(input.id(), input.limitMs()));
    }

    private boolean concern(Lane lane) {
        return damage.mayChange(damage.layout().stage(lane.id().stage()));
    }
}
