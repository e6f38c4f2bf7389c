package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.model.Stage;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// Gives each lane that an upgrade has added its first footing, before it gets any owner.
///
/// Its scans must not begin at the start of the rejects, which it shares and which may have been trimmed. And its
/// frontiers count only if they name the job's last rollback.
final class AddedLanes {
    private final CoordinatorContext context;
    private final List<Lane> lanes;
    private final Map<Lane, List<CompletableFuture<Long>>> sinkEnds = new HashMap<>();

    AddedLanes(CoordinatorContext context, List<Lane> lanes) {
        this.context = context;
        this.lanes = lanes;
    }

    /// Takes a step towards that, and returns whether the lane may be placed.
    boolean prepare(Lane lane) {
        Stage stage = context.layout().stage(lane.id().stage());
        if (!stage.isAdded() || lane.ledger().generation() > 0) {
            return true;
        }
        List<CompletableFuture<Long>> ends = sinkEnds.computeIfAbsent(
                lane,
                _ -> stage.sinks(lane.id().index()).stream()
                        .map(context.log()::provenEnd)
                        .toList());
        if (ends.stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
            sinkEnds.remove(lane);
        } else if (ends.stream().allMatch(CompletableFuture::isDone)
                && lane.isQuiet()
                && lanes.stream().allMatch(Lane::isOpen)) {
            List<Long> offsets = ends.stream().map(CompletableFuture::resultNow).toList();
            lane.resume(footing(lane.ledger().firstFooting(), offsets), offsets, List.of(), null);
        }
        return false;
    }

    private Footing footing(Footing blank, List<Long> sinkOffsets) {
        Footing first = new Footing(
                        1, blank.starts(), blank.writers(), blank.rewinds(), blank.bridged(), blank.rejections())
                .withCheckpoints(origin -> origin.scannedFrom(sinkOffsets));
        int rollback = lanes.stream()
                .mapToInt(each -> each.ledger().rewinds().rollbackNumber())
                .reduce(0, Math::max);
        List<Offsets> noDoubts = Collections.nCopies(sinkOffsets.size(), new Offsets(0, 0));
        return rollback == 0
                ? first
                : first.rolledBack(rollback, null, noDoubts, 0, null, List.of(), null, null, null, null);
    }
}
