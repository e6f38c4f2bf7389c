package dev.tidewater.core.coordinator.steering;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.control.Fleet;
import dev.tidewater.core.coordinator.cluster.Pins;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.plan.Slot;
import dev.tidewater.core.plan.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/// The cluster as the leader knows it during one review.
///
/// @param takers the writers that a plan may choose
/// @param promised the steps that can be counted on
record LiveFleet(
        Layout layout,
        Roster roster,
        Loads loads,
        Function<LaneId, Lane> lanes,
        ColdCode coldCode,
        Set<Member> takers,
        List<Step> promised,
        Pins pins,
        long usualP99Ms,
        boolean hasAutopilot)
        implements Fleet {
    @Override
    public List<Seat> seats() {
        Set<Slot> receiving = promised.stream().map(Step::to).collect(Collectors.toSet());
        return roster.responsive().stream()
                .map(member -> new Seat(
                        member.slot(),
                        member.count(LaneShare::head),
                        takers.contains(member),
                        !coldCode.isCold(member),
                        receiving.contains(member.slot()),
                        member.heartbeat().followed().stream().anyMatch(lane -> lane.missingBytes() > 0),
                        member.heartbeat().followed().stream()
                                .mapToLong(WorkerMessage.Followed::standbyBehindMs)
                                .reduce(0, Math::max),
                        member.restartedMs()))
                .toList();
    }

    @Override
    public List<OwnedBin> binsOf(Slot slot) {
        Member owner = requireNonNull(roster.find(slot));
        Map<LaneId, BinSet> kept = keptBy(slot);
        List<OwnedBin> bins = new ArrayList<>();
        owner.holdings().forEach((lane, share) -> {
            BinSet staying = kept.getOrDefault(lane, BinSet.EMPTY);
            BinSet pinned = pins.on(slot.worker(), lane);
            Map<Slot, BinSet> warm = new LinkedHashMap<>();
            Map<Slot, BinSet> cold = new LinkedHashMap<>();
            for (Member other : lanes.apply(lane).holders()) {
                BinSet followed = other.holding(lane).followed().intersect(share.head());
                if (!followed.isEmpty() && !other.isDoomed()) {
                    warm.put(other.slot(), followed.intersect(other.warm(lane)));
                    cold.put(other.slot(), followed.minus(other.warm(lane)));
                }
            }
            share.head().stream()
                    .forEach(bin -> bins.add(new OwnedBin(
                            lane,
                            bin,
                            layout.stage(lane.stage()).kind() == Stage.Kind.EXCHANGE,
                            loads.recentBusy(lane, bin),
                            !staying.contains(bin),
                            pinned.contains(bin),
                            having(warm, bin),
                            having(cold, bin))));
        });
        return bins;
    }

    @Override
    public Map<LaneId, BinSet> keptBy(Slot slot) {
        Map<LaneId, BinSet> kept = new TreeMap<>();
        requireNonNull(roster.find(slot)).holdings().forEach((lane, share) -> kept.put(lane, share.newest()));
        promised.stream()
                .filter(step -> step.from().equals(slot))
                .forEach(step -> kept.computeIfPresent(step.lane(), (_, bins) -> bins.minus(step.bins())));
        kept.values().removeIf(BinSet::isEmpty);
        return kept;
    }

    @Override
    public Map<LaneId, float[]> work() {
        return loads.busy();
    }

    private static List<Slot> having(Map<Slot, BinSet> followers, int bin) {
        return followers.entrySet().stream()
                .filter(follower -> follower.getValue().contains(bin))
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public boolean isStarved() {
        return roster.isStarved();
    }
}
