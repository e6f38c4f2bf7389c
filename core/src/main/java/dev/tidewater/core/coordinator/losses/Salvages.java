package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.message.CoordinatorMessage.LossNotice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LaneLogs;
import dev.tidewater.core.model.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/// Says in which halted lanes the writers are to take a last checkpoint, and who has yet to.
///
/// Those lanes have lost input and nothing else. A checkpoint would keep lost output from being sent again.
final class Salvages {
    private static final long PATIENCE_MS = 10_000;

    private final CoordinatorContext context;
    private final Lookout lookout;
    private final Map<LaneId, BooleanSupplier> looks = new HashMap<>();

    Salvages(CoordinatorContext context, Lookout lookout) {
        this.context = context;
        this.lookout = lookout;
    }

    /// Those among a writer's lanes, once all that they write to has been looked at since their loss.
    List<LaneId> due(Set<LaneId> read) {
        return candidates().stream()
                .map(Lane::id)
                .filter(read::contains)
                .filter(lane -> looks.computeIfAbsent(lane, _ -> lookout.look(written(lane), PATIENCE_MS))
                        .getAsBoolean())
                .toList();
    }

    /// A writer that may still be saving bins.
    Optional<Member> awaited() {
        return candidates().stream()
                .flatMap(lane -> lane.holders().stream()
                        .filter(holder -> context.roster().isAlive(holder))
                        .filter(holder -> !holder.heartbeat().problems().contains(LossNotice.salvaged(lane.id()))))
                .findFirst();
    }

    void onAccepted() {
        looks.clear();
    }

    private List<Lane> candidates() {
        return context.ledger().state().format() < Formats.FOURTH
                ? List.of()
                : lookout.halted().stream()
                        .filter(lane -> hasLostInputAlone(lane.id()))
                        .toList();
    }

    private boolean hasLostInputAlone(LaneId lane) {
        Logbook logbook = lookout.logbook();
        Stage stage = context.layout().stage(lane.stage());
        Sighting lost = logbook.lossIn(stage.partition(lane.index()));
        return stage.kind() != Stage.Kind.BRIDGE
                && lost != null
                && lost.hasGoneBack()
                && written(lane).stream().allMatch(partition -> logbook.lossIn(partition) == null);
    }

    private List<Partition> written(LaneId lane) {
        return new LaneLogs(context.layout(), lane).written();
    }
}
