package dev.tidewater.core.coordinator.resizing;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.ledger.Saving;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.resize.Pause;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One layout's lanes that have state, as a [Pause] needs them.
record PausingLanes(List<Lane> lanes) {
    /// A later savepoint holds the rejection, so the resize can begin again.
    static final String REJECTED =
            "an input that broke the job was rejected meanwhile, and the two layouts may differ in that";

    static PausingLanes of(Layout layout, Collection<Lane> all) {
        return new PausingLanes(all.stream()
                .filter(lane -> layout.stage(lane.id().stage()).kind() != Stage.Kind.BRIDGE)
                .toList());
    }

    /// Has each lane stop for a pause, or go on. A pause beyond `lastId` stays, since a later leader may have decided
    /// on the takeover there.
    void order(@Nullable Pause pause, long lastId) {
        for (Lane lane : lanes) {
            SaveOrder wanted = pause == null || !pause.covers(lane.id()) ? null : pause.orderFor(lane.id());
            Saving saving = lane.ledger().saving();
            SaveOrder standing = saving != null && saving.order().pauses() ? saving.order() : null;
            if (lane.isQuiet() && !Objects.equals(standing, wanted) && (standing == null || standing.id() <= lastId)) {
                lane.orderSaving(wanted);
            }
        }
    }

    private Stream<Saving> under(Pause pause) {
        return lanes.stream()
                .flatMap(lane -> Stream.ofNullable(lane.ledger().saving()))
                .filter(saving -> saving.order().pauses() && saving.order().id() == pause.id());
    }

    boolean haveReached(Pause pause) {
        return under(pause)
                                .filter(saving -> saving.failure() == null
                                        && saving.unsaved().isEmpty())
                                .count()
                        == lanes.size()
                && lanes.stream()
                        .allMatch(lane ->
                                lane.hold() == Lane.Hold.NONE && !lane.ledger().lacksFinalCounts());
    }

    /// The first that has not reached a pause.
    Optional<LaneId> lateFor(Pause pause) {
        return lanes.stream()
                .filter(lane -> !new PausingLanes(List.of(lane)).haveReached(pause))
                .map(Lane::id)
                .findFirst();
    }

    boolean hasAnyStopped(Pause pause) {
        return under(pause).anyMatch(saving -> saving.place() != null);
    }

    Optional<String> whyMissed(Pause pause) {
        return under(pause)
                .flatMap(saving -> Stream.ofNullable(saving.failure()))
                .map(LedgerRecord.Unsaved::reason)
                .findFirst();
    }

    /// Why the state may no longer follow from a savepoint and the lanes' records alone.
    Optional<String> whyApartSince(long savedMs) {
        if (lanes.stream().anyMatch(lane -> lane.hold() == Lane.Hold.HALTED)) {
            return Optional.of("Kafka has lost records, or a source has gained partitions");
        }
        return lanes.stream()
                .flatMap(lane -> lane.ledger().rejections().kept().stream())
                .filter(rejection -> rejection.input().timeMs() >= savedMs)
                .map(_ -> REJECTED)
                .findFirst();
    }
}
