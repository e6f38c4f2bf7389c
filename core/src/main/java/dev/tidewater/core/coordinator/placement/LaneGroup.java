package dev.tidewater.core.coordinator.placement;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.placement.StandbyCandidates.Tier;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/// The writers that have most of their bins of a stage in one lane. They read that lane anyway, so where there are
/// enough of them they stand by for each other, and nobody else has to read it. See `journal/few-readers.md`.
final class LaneGroup {
    /// With fewer, a failure would double the load of its one standby.
    private static final int LEAST_SPREAD = 2;

    private final Lane lane;
    private final StandbyRoom room;
    private final List<Member> members;

    LaneGroup(Lane lane, StandbyRoom room) {
        this.lane = lane;
        this.room = room;
        this.members = lane.holders().stream()
                .filter(holder -> 2 * holder.holding(lane.id()).newest().size()
                        > holder.ownedIn(lane.id().stage()))
                .sorted(Comparator.comparing(Member::slot))
                .toList();
    }

    /// Those that are to be an owner's standbys, or none if they are too few. One that is busy for a moment is among
    /// them, since a standby from outside would read the lane for much longer.
    List<Member> standbysOf(Member owner, Tier tier) {
        return ifEnough(owner, tier, room::hasLatelyHadRoom);
    }

    /// Tells the followers that the group is to replace: those with bins of their own, but none in this lane. All
    /// tiers have to agree on that, or each would keep other standbys.
    Predicate<Member> needless(Member owner, List<Tier> tiers) {
        boolean areEnough = tiers.stream()
                .noneMatch(tier -> ifEnough(owner, tier, room::hasLongHadRoom).isEmpty());
        return follower ->
                areEnough && follower.holding(lane.id()).newest().isEmpty() && follower.count(LaneShare::newest) > 0;
    }

    private List<Member> ifEnough(Member owner, Tier tier, Predicate<Member> hasRoom) {
        List<Member> fit = members.stream()
                .filter(mate -> StandbyCandidates.isFar(owner, mate, tier.least()) && hasRoom.test(mate))
                .toList();
        long workers = fit.stream().map(Member::worker).distinct().count();
        return workers >= Math.max(LEAST_SPREAD, tier.standbys()) ? fit : List.of();
    }
}
