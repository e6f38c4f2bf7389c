package dev.tidewater.core.coordinator.placement;

import static dev.tidewater.core.coordinator.placement.StandbyCandidates.distance;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.lanes.LongReplay;
import dev.tidewater.core.coordinator.load.Absences;
import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.load.MoveBudget;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.coordinator.placement.StandbyCandidates.Tier;
import dev.tidewater.core.coordinator.retention.StoreHealth;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.message.CoordinatorMessage.Roles;
import dev.tidewater.core.model.LaneId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Brings a settled lane's followers in line: those that moves need stay, each bin gets its standbys, and all others
/// are dropped. Rolling a step back is therefore only forgetting it, which a new leader cannot get wrong.
public final class Followers {
    /// For how long a takeover has the workers and the store to itself.
    private static final long TAKEOVER_MS = 3_000;
    /// A bin that has lost its standby is soon checkpointed, which spares the next one minutes of replay. That
    /// is waited for unless its checkpoint is younger than this, and for no longer.
    private static final long RECENT_MS = 8_000;

    private final int standbys;
    private final Roster roster;
    private final Loads loads;
    private final MoveBudget budget;
    private final Absences absences;
    private final StoreHealth store;
    private final Clock clock;
    private final StandbyRoom room;
    private final StandbyPlacer placer;
    private long evictedMs = Long.MIN_VALUE / 2;
    /// Since when each lane has had bins that lack a standby.
    private final Map<LaneId, Long> lackingSinceMs = new HashMap<>();

    /// The one lane in which each demoted writer is given bins to follow.
    private final Map<Member, LaneId> trialLanes = new HashMap<>();

    /// These two are worked out at most once in a sweep, since each takes a look at many writers.
    private final Map<LaneId, BinSet> safeBins = new HashMap<>();

    private @Nullable StandbyCandidates candidates;

    /// @param standbys how many each bin is to have
    public Followers(
            int standbys,
            Roster roster,
            Loads loads,
            MoveBudget budget,
            Absences absences,
            StoreHealth store,
            Clock clock) {
        this.standbys = standbys;
        this.roster = roster;
        this.loads = loads;
        this.budget = budget;
        this.absences = absences;
        this.store = store;
        this.clock = clock;
        this.room = new StandbyRoom(roster, loads);
        this.placer = new StandbyPlacer(room, loads, budget);
    }

    /// To be called once a second.
    public void reviewRoom() {
        room.review();
        trialLanes.keySet().removeIf(member -> member.isDoomed() || !roster.isDemoted(member));
        roster.responsive().stream()
                .filter(member -> member.heartbeat().followed().stream().anyMatch(lane -> lane.missingBytes() > 0))
                .forEach(member -> budget.countFetching(member.slot()));
    }

    public void onSweep() {
        safeBins.clear();
        candidates = null;
    }

    public void onEviction() {
        evictedMs = clock.nowMs();
    }

    /// Returns whether a standby has to wait for the pace.
    ///
    /// @param moving the bins that each writer follows for moves, by its id
    public boolean adjust(Lane lane, Map<Long, BinSet> moving) {
        List<Member> holders =
                lane.holders().stream().filter(holder -> !holder.isDoomed()).toList();
        BinSet owned = holders.stream()
                .map(holder -> holder.holding(lane.id()).newest())
                .reduce(BinSet.EMPTY, BinSet::union);
        // What each may keep. One whose bins wait for a new owner is about to become that.
        Map<Member, BinSet> offers = new LinkedHashMap<>();
        Map<Member, BinSet> unwanted = new LinkedHashMap<>();
        for (Member holder : holders) {
            BinSet spare = holder.holding(lane.id()).followed().minus(moving.getOrDefault(holder.id(), BinSet.EMPTY));
            if (roster.isDemoted(holder)) {
                // It follows only for its trial, so its bins get other standbys too.
                unwanted.put(holder, spare.minus(affordable(lane, holder, spare)));
            } else {
                offers.put(holder, affordable(lane, holder, spare));
                unwanted.put(holder, spare.minus(offers.get(holder).minus(owned)));
            }
        }
        BinSet settled = lane.ledger().all().minus(changingHands(lane, moving));
        boolean mayAdd = clock.nowMs() - evictedMs >= TAKEOVER_MS;
        boolean isHeldBack = false;
        BinSet awaited = absences.awaited(lane.id());
        List<Absences.Return> returns = absences.returns(lane.id()).stream()
                .filter(back -> room.hasRoom(back.writer()))
                .toList();
        BinSet reserved = returns.stream().map(Absences.Return::bins).reduce(awaited, BinSet::union);
        BinSet allLacking = lane.ledger().all().minus(owned);
        boolean isLacking = false;
        LaneGroup group = new LaneGroup(lane, room);
        for (Member owner : holders) {
            if (standbys > 0 && !owner.holding(lane.id()).newest().isEmpty()) {
                BinSet lacking = BinSet.EMPTY;
                List<Tier> tiers = candidates().tiers(owner, standbys);
                Predicate<Member> isNeedless =
                        group.needless(owner, tiers).and(follower -> !absences.isReturning(follower));
                for (Tier tier : tiers) {
                    StandbyCount count = keep(lane, owner, tier, isNeedless, offers, unwanted);
                    BinSet wanted = count.lacking().minus(lacking);
                    lacking = lacking.union(wanted);
                    BinSet due = mayAdd ? worthLoading(lane, wanted.intersect(settled)) : BinSet.EMPTY;
                    for (Absences.Return back : returns) {
                        isHeldBack |= placer.addReturned(lane, back.writer(), due.intersect(back.bins()), count);
                    }
                    if (!reserved.containsAll(due)) {
                        List<Member> chosen = placer.choose(lane, owner, tier, group, candidates());
                        isHeldBack |= placer.add(lane, owner, due.minus(reserved), count, tier, chosen, moving);
                    }
                }
                isLacking |= !lacking.isEmpty();
                allLacking = allLacking.union(lacking);
            }
        }
        if (standbys > 0 && mayAdd && !roster.demoted().isEmpty()) {
            holders.stream()
                    .filter(holder -> !roster.isDemoted(holder)
                            && !holder.holding(lane.id()).newest().isEmpty())
                    .findFirst()
                    .ifPresent(owner -> addTrials(lane, owner));
        }
        absences.onLacking(lane.id(), allLacking.union(lane.ledger().all().minus(settled)));
        if (!isLacking) {
            lackingSinceMs.remove(lane.id());
        }
        unwanted.forEach((holder, bins) -> dropOrRenew(lane, holder, bins));
        return isHeldBack;
    }

    /// A demoted writer that has lost its bins by an eviction needs some to show that it keeps up.
    private void addTrials(Lane lane, Member owner) {
        roster.responsive().stream()
                .filter(member -> roster.isDemoted(member)
                        && !roster.isEmptying(member)
                        && (member.holdings().isEmpty() || member.holdings().containsKey(lane.id()))
                        && trialLanes.computeIfAbsent(member, _ -> lane.id()).equals(lane.id()))
                .forEach(member -> placer.addTrial(lane, owner, member));
    }

    private BinSet worthLoading(Lane lane, BinSet bins) {
        if (bins.isEmpty()) {
            return bins;
        }
        long waitedMs = clock.nowMs() - lackingSinceMs.computeIfAbsent(lane.id(), _ -> clock.nowMs());
        long recentMs = clock.wallMs() - RECENT_MS;
        BinSet worthwhile = BinSet.EMPTY;
        for (LaneLedger.Group group : lane.ledger().groups()) {
            BinSet alike = bins.intersect(group.bins());
            if (!alike.isEmpty() && !LongReplay.awaitsTurn(lane, alike.firstFrom(0))) {
                long takenMs = group.status().current().takenMs();
                boolean isDue = LongReplay.awaits(lane, alike.firstFrom(0))
                        ? waitedMs > LongReplay.WAIT_MS
                        : waitedMs > RECENT_MS || takenMs == 0 || takenMs > recentMs;
                worthwhile = isDue ? worthwhile.union(alike) : worthwhile;
            }
        }
        return worthwhile;
    }

    /// Their old owner may become their standby, with nothing to copy.
    private static BinSet changingHands(Lane lane, Map<Long, BinSet> moving) {
        BinSet bins = moving.values().stream().reduce(BinSet.EMPTY, BinSet::union);
        for (Member holder : lane.holders()) {
            LaneShare share = holder.holding(lane.id());
            bins = bins.union(share.tenured().minus(share.newest()));
        }
        return bins;
    }

    private StandbyCandidates candidates() {
        if (candidates == null) {
            candidates = new StandbyCandidates(
                    roster.takers().stream().filter(room::hasRoom).toList());
        }
        return candidates;
    }

    /// Takes the best standbys of an owner's bins out of `unwanted`. One that is nearer than it need be, or reads the
    /// lane needlessly, stays only until a better one is warm, and is not in the count that is returned.
    private StandbyCount keep(
            Lane lane,
            Member owner,
            Tier tier,
            Predicate<Member> isNeedless,
            Map<Member, BinSet> offers,
            Map<Member, BinSet> unwanted) {
        BinSet bins = owner.holding(lane.id()).newest();
        StandbyCount far = new StandbyCount(bins, owner.worker(), tier.standbys());
        StandbyCount warm = new StandbyCount(bins, owner.worker(), tier.standbys());
        List<Member> followers = offers.keySet().stream()
                .filter(follower -> !offers.getOrDefault(follower, BinSet.EMPTY)
                        .intersect(bins)
                        .isEmpty())
                .sorted(Comparator.comparing(isNeedless::test)
                        .thenComparing(other -> distance(owner, other), Comparator.reverseOrder()))
                .toList();
        for (boolean onlyWarm : new boolean[] {true, false}) {
            for (Member follower : followers) {
                BinSet offer = offers.getOrDefault(follower, BinSet.EMPTY);
                offer = onlyWarm ? offer.intersect(follower.followed(lane.id()).warm()) : offer;
                BinSet kept;
                if (distance(owner, follower).compareTo(tier.least()) >= 0 && !isNeedless.test(follower)) {
                    kept = far.add(offer, follower);
                    var _ = warm.add(onlyWarm ? kept : BinSet.EMPTY, follower);
                } else {
                    kept = warm.add(offer, follower);
                }
                unwanted.merge(follower, kept, BinSet::minus);
            }
        }
        return far;
    }

    /// A drained writer does until it has handed over its last bin. Freeing its copies, and checkpointing and copying
    /// the bins for their next standbys, would otherwise load every thread just while output waits for handoffs.
    /// One that lags needs its whole thread for the bins that it still owns.
    private boolean mayStandBy(Member member) {
        return !roster.isEmptying(member)
                || (!member.heartbeat().leaving() && !loads.isLagging(member) && member.count(LaneShare::tenured) > 0);
    }

    /// Those of a follower's bins that it could go on standing by for.
    private BinSet affordable(Lane lane, Member follower, BinSet bins) {
        if (standbys == 0 || !mayStandBy(follower)) {
            return BinSet.EMPTY;
        }
        BinSet sound = bins.minus(stranded(lane, follower, bins)).minus(badlyPinned(lane, follower, bins));
        return sound.minus(room.shed(follower, lane.id(), sound));
    }

    /// A follower that has asked for it starts again from the current checkpoint, with the files that it has.
    private static void dropOrRenew(Lane lane, Member follower, BinSet unwanted) {
        BinSet outdated = follower.followed(lane.id())
                .outdated()
                .intersect(follower.holding(lane.id()).followed());
        BinSet renewed = pinned(lane, follower, outdated.minus(unwanted), (pin, current) -> !pin.equals(current));
        if (!unwanted.isEmpty() || !renewed.isEmpty()) {
            lane.unfollow(unwanted.union(renewed), follower);
        }
        if (!renewed.isEmpty()) {
            lane.follow(renewed, follower);
        }
    }

    /// The bins that it is stuck on, and for which a newer pin may help, since an old one's input is let go.
    private static BinSet stranded(Lane lane, Member follower, BinSet bins) {
        Member.Trouble trouble = follower.trouble(lane.id(), bins);
        return trouble == null
                ? BinSet.EMPTY
                : pinned(lane, follower, trouble.bins(), (pin, current) -> pin.offset() < current.offset());
    }

    /// The bins whose pin is damaged for good, and so holds up trimming, though there is a newer checkpoint.
    private BinSet badlyPinned(Lane lane, Member follower, BinSet bins) {
        return pinned(
                lane,
                follower,
                store.isDamaged(lane.id()) ? bins : BinSet.EMPTY,
                (pin, current) ->
                        store.isBeyondRepair(lane.id(), pin.id()) && !pin.id().equals(current.id()));
    }

    private static BinSet pinned(
            Lane lane, Member follower, BinSet bins, BiPredicate<Checkpoint, Checkpoint> pinAndCurrent) {
        return BinSet.of(bins.stream().filter(bin -> {
            BinStatus status = lane.ledger().status(bin);
            Checkpoint pin = status.pins().get(follower.id());
            return pin != null && pinAndCurrent.test(pin, status.current());
        }));
    }

    /// The bins that another worker could take over at once, with nothing to read from the store.
    public BinSet covered(Lane lane) {
        BinSet covered = BinSet.EMPTY;
        for (Member holder : standbys == 0 ? List.<Member>of() : lane.holders()) {
            if (roster.isResponsive(holder) && mayStandBy(holder) && !roster.isDemoted(holder)) {
                covered = covered.union(holder.holding(lane.id())
                        .followed()
                        .intersect(holder.followed(lane.id()).warm()));
            }
        }
        return covered;
    }

    /// The bins that need no frequent checkpoints.
    private BinSet safeBins(Lane lane) {
        BinSet covered = store.isDamaged(lane.id()) ? BinSet.EMPTY : covered(lane);
        for (Member holder : lane.holders()) {
            if (!roster.isDemoted(holder)) {
                covered = covered.minus(holder.holding(lane.id())
                        .followed()
                        .minus(holder.followed(lane.id()).warm()));
            }
        }
        return covered;
    }

    /// Checkpoints stay frequent where one is damaged, where a follower has yet to load one, and on a writer that is
    /// stopping. What that writer follows is about to be dropped, and is not worth setting apart.
    ///
    /// @param moving as for [#adjust]
    /// @param setAside those of the member's moving bins that are to get only its spare time
    /// @param awaitingCheckpoints the bins that moves want a new checkpoint of
    public Roles roles(
            Lane lane, Member member, Map<Long, BinSet> moving, BinSet setAside, BinSet awaitingCheckpoints) {
        if (standbys == 0 || member.heartbeat().leaving()) {
            return new Roles(lane.id(), member.holding(lane.id()).pinned().minus(setAside), BinSet.EMPTY);
        }
        BinSet covered = safeBins.computeIfAbsent(lane.id(), _ -> safeBins(lane))
                .intersect(member.holding(lane.id()).head())
                .minus(awaitingCheckpoints);
        return new Roles(
                lane.id(), moving.getOrDefault(member.id(), BinSet.EMPTY).minus(setAside), covered);
    }
}
