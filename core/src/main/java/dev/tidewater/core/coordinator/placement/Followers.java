package dev.tidewater.core.coordinator.placement;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.load.CopySpacer;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.coordinator.retention.StoreHealth;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.plan.Pacer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Brings one settled lane's followers in line: those that moves need stay, each bin gets its standbys, and all
/// others are dropped. Rolling a step back is therefore only forgetting it, which a new leader cannot get wrong.
public final class Followers {
    private final Lane lane;
    private final Roster roster;
    private final CopySpacer spacer;
    private final StoreHealth store;
    /// At index `n`, the bins that have at least `n` standbys.
    private final BinSet[] covered;
    /// The bins that each worker owns or stands by for.
    private final Map<String, BinSet> held = new HashMap<>();

    private boolean isHeldBack;

    private Followers(Lane lane, Roster roster, CopySpacer spacer, StoreHealth store, int standbys) {
        this.lane = lane;
        this.roster = roster;
        this.spacer = spacer;
        this.store = store;
        this.covered = new BinSet[standbys + 1];
        Arrays.fill(covered, BinSet.EMPTY);
        covered[0] = lane.ledger().all();
    }

    /// Returns whether a standby has to wait for the pace.
    ///
    /// @param moving the bins that each writer follows for moves, by its id
    public static boolean adjust(
            Lane lane, Roster roster, CopySpacer spacer, StoreHealth store, int standbys, Map<Long, BinSet> moving) {
        Followers followers = new Followers(lane, roster, spacer, store, standbys);
        List<Member> holders =
                lane.holders().stream().filter(holder -> !holder.isDoomed()).toList();
        for (Member holder : holders) {
            BinSet bins = holder.holding(lane.id()).tenured().union(moving.getOrDefault(holder.id(), BinSet.EMPTY));
            followers.held.merge(holder.worker(), bins, BinSet::union);
        }
        holders.forEach(holder -> followers.keepOrDrop(holder, moving.getOrDefault(holder.id(), BinSet.EMPTY)));
        if (!followers.lacking(lane.ledger().all()).isEmpty()) {
            List<Member> takers = roster.takers();
            holders.forEach(
                    owner -> followers.addStandbys(owner.holding(lane.id()).newest(), takers));
        }
        return followers.isHeldBack;
    }

    private void keepOrDrop(Member follower, BinSet moving) {
        BinSet spare = follower.holding(lane.id()).followed().minus(moving);
        if (spare.isEmpty()) {
            return;
        }
        BinSet kept = roster.isEmptying(follower)
                ? BinSet.EMPTY
                : useful(spare.minus(stranded(follower, spare)).minus(badlyPinned(follower, spare)), follower);
        count(kept, follower);
        if (!kept.equals(spare)) {
            lane.unfollow(spare.minus(kept), follower);
        }
    }

    /// The bins that it is stuck on, and for which a newer pin may help: [NeededInput] lets an old one's input go.
    private BinSet stranded(Member follower, BinSet bins) {
        Member.Trouble trouble = follower.trouble(lane.id(), bins);
        return trouble == null
                ? BinSet.EMPTY
                : BinSet.of(trouble.bins().stream()
                        .filter(bin -> isPinBehind(lane.ledger().status(bin), follower)));
    }

    private static boolean isPinBehind(BinStatus status, Member follower) {
        Checkpoint pin = status.pins().get(follower.id());
        return pin != null && pin.offset() < status.current().offset();
    }

    /// The bins whose pin is damaged for good, and so holds up trimming, though there is a newer checkpoint.
    private BinSet badlyPinned(Member follower, BinSet bins) {
        return !store.isDamaged(lane.id())
                ? BinSet.EMPTY
                : BinSet.of(bins.stream().filter(bin -> {
                    BinStatus status = lane.ledger().status(bin);
                    Checkpoint pin = status.pins().get(follower.id());
                    return pin != null
                            && store.isBeyondRepair(lane.id(), pin.id())
                            && !pin.id().equals(status.current().id());
                }));
    }

    private void addStandbys(BinSet bins, List<Member> takers) {
        while (!lacking(bins).isEmpty()) {
            int size = bins.size();
            Member best = null;
            int bestRank = Integer.MAX_VALUE;
            for (Member taker : takers) {
                int rank = taker.count(LaneShare::pinned) + (taker.holdings().containsKey(lane.id()) ? 0 : size / 2);
                if (rank < bestRank && !useful(bins, taker).isEmpty()) {
                    best = taker;
                    bestRank = rank;
                }
            }
            if (best == null) {
                return;
            }
            if (!spacer.admits(best.worker())) {
                isHeldBack = true;
                return;
            }
            spacer.pass(best.worker(), Pacer.SMALL_STEP);
            BinSet added = useful(bins, best);
            lane.follow(added, best);
            count(added, best);
        }
    }

    private BinSet lacking(BinSet bins) {
        return bins.minus(covered[covered.length - 1]);
    }

    /// Those of the bins for which the writer would be a standby that is still wanted.
    private BinSet useful(BinSet bins, Member member) {
        return lacking(bins).minus(held.getOrDefault(member.worker(), BinSet.EMPTY));
    }

    private void count(BinSet bins, Member standby) {
        held.merge(standby.worker(), bins, BinSet::union);
        for (int n = covered.length - 1; n > 0; n--) {
            covered[n] = covered[n].union(covered[n - 1].intersect(bins));
        }
    }
}
