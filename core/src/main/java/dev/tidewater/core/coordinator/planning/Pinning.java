package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.cluster.Pins.Pin;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.coordinator.view.ControlView.PinView;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Carries out operators' commands about pins, and shows those that hold.
public record Pinning(ClusterLedger ledger, Roster roster) {
    /// Pins bins to the workers that have them now.
    public <T> CompletableFuture<T> pin(int stageIndex, BinSet bins, Supplier<T> answer) {
        Stage stage = Plans.stage(ledger.layout(), stageIndex, bins);
        return decide(pinsOf(stage, bins, roster.latest().stream()), answer);
    }

    /// Releases some of a stage's bins, or all if none is named.
    public <T> CompletableFuture<T> unpin(int stageIndex, BinSet bins, Supplier<T> answer) {
        Stage stage = Plans.stage(ledger.layout(), stageIndex);
        BinSet named = bins.isEmpty() ? BinSet.range(0, stage.lanes() * stage.binsPerLane()) : bins;
        var _ = Plans.stage(ledger.layout(), stageIndex, named);
        return decide(
                IntStream.range(0, stage.lanes())
                        .mapToObj(index -> new LaneId(stageIndex, index))
                        .map(lane ->
                                new Pin(lane, among(BinSet.range(0, stage.binsPerLane()), stage, lane, named), null))
                        .filter(pin -> !pin.bins().isEmpty())
                        .toList(),
                answer);
    }

    /// Pins those of a move's bins that need no step. The others are pinned as their steps end.
    void pinStaying(Stage stage, BinSet bins, String worker) {
        List<Pin> pins = pinsOf(
                stage,
                bins,
                roster.latest().stream().filter(member -> member.worker().equals(worker)));
        if (!pins.isEmpty() && ledger.state().format() >= Formats.SEVENTH) {
            ledger.decide(new ClusterRecord.Pinned(pins));
        }
    }

    private static List<Pin> pinsOf(Stage stage, BinSet bins, Stream<Member> owners) {
        return owners.flatMap(owner -> owner.holdings().entrySet().stream()
                        .filter(held -> held.getKey().stage() == stage.index())
                        .map(held -> new Pin(
                                held.getKey(),
                                among(held.getValue().newest(), stage, held.getKey(), bins),
                                owner.worker())))
                .filter(pin -> !pin.bins().isEmpty())
                .toList();
    }

    /// Those of a lane's bins whose numbers in the stage are named.
    static BinSet among(BinSet bins, Stage stage, LaneId lane, BinSet named) {
        return BinSet.of(bins.stream().filter(bin -> named.contains(stage.binNumber(lane.index(), bin))));
    }

    private <T> CompletableFuture<T> decide(List<Pin> pins, Supplier<T> answer) {
        if (ledger.state().format() < Formats.SEVENTH) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID, "pins need every node to run release 0.7.0 or later");
        }
        return ledger.decide(new ClusterRecord.Pinned(pins), answer);
    }

    /// By worker and stage.
    public List<PinView> views() {
        Map<String, Map<Integer, BinSet>> held = new TreeMap<>();
        for (Member owner : roster.latest()) {
            owner.holdings().forEach((lane, share) -> {
                BinSet bins = ledger.state().pins().on(owner.worker(), lane).intersect(share.newest());
                if (!bins.isEmpty()) {
                    Stage stage = ledger.layout().stage(lane.stage());
                    BinSet numbers = BinSet.of(bins.stream().map(bin -> stage.binNumber(lane.index(), bin)));
                    held.computeIfAbsent(owner.worker(), _ -> new TreeMap<>())
                            .merge(lane.stage(), numbers, BinSet::union);
                }
            });
        }
        List<PinView> views = new ArrayList<>();
        held.forEach((worker, stages) -> stages.forEach((stage, bins) -> views.add(new PinView(worker, stage, bins))));
        return views;
    }
}
