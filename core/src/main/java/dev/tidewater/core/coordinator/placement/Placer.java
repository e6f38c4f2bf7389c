package dev.tidewater.core.coordinator.placement;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.coordinator.membership.StartupGate;
import dev.tidewater.core.ledger.HungCall;
import dev.tidewater.core.ledger.StuckInput;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Site;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.plan.Slot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/// Records evictions, and finds owners for the bins that have none. Both go into the ledger together, so that the
/// new owners load while the old one is being fenced.
public final class Placer {
    /// Among how many writers one writer's bins in a lane are spread. More would load faster, but all read the lane.
    private static final int SPREAD = 8;

    /// Where lanes have many writers each, one more reads a lane only to take so much of its state, or such a part of a
    /// writer's share.
    private static final long NEWCOMER_BYTES = 64L << 20;

    private static final int NEWCOMERS_PER_SHARE = 3;
    private static final int MANY_WRITERS = 3;

    /// How many writers share an exchange's lane at first, unless a source's lanes have more. A closing sends it a
    /// record for every key before it, and its broker has to send them all to each of its readers.
    private static final int EXCHANGE_READERS = 4;

    /// Reading this many lanes weighs like a whole share of the bins. Otherwise an empty writer would be given a few
    /// bins of every lane, stall on all their ledgers, be evicted, and come back empty.
    private static final int LANES_PER_SHARE = 4;

    /// A writer has no time to spare if it works for this share of the time, and for that much more than most do.
    private static final double BUSY = 0.5;

    private static final double BUSIER = 0.1;

    /// @param evenOut whether they go to the writers with the fewest bins, even if one then has to load them all
    private record Orphans(Lane lane, BinSet bins, boolean evenOut) {}

    private final Layout layout;
    private final Roster roster;
    private final Loads loads;
    private final StartupGate startupGate;

    public Placer(Layout layout, Roster roster, Loads loads, StartupGate startupGate) {
        this.loads = loads;
        this.layout = layout;
        this.roster = roster;
        this.startupGate = startupGate;
    }

    public static boolean isNeeded(Lane lane) {
        return !lane.ownerless().isEmpty()
                || lane.holders().stream()
                        .anyMatch(holder -> holder.isDoomed()
                                && (!lane.ledger().isEvicted(holder.id())
                                        || !holder.holding(lane.id()).newest().isEmpty()));
    }

    /// Takes settled lanes. Bins stay as they are if nobody can take them.
    public void place(List<Lane> lanes) {
        List<Member> takers = takers();
        boolean share = startupGate.isCold() && hasNewcomer(takers);
        List<Orphans> left = new ArrayList<>();
        for (Lane lane : lanes) {
            // An accepted loss leaves a lane so, and its former owners short of their shares.
            boolean isVacant = lane.ownerless().equals(lane.ledger().all());
            if (isVacant && (lane.ledger().generation() == 0 || startupGate.isCold())) {
                placeRanges(lane, firstTakers(layout.stage(lane.id().stage()), takers));
            } else {
                BinSet rest = toOtherWorkers(lane, toFollowers(lane, lane.ownerless()), takers);
                left.add(new Orphans(lane, rest, share || isVacant));
            }
            for (Member holder : List.copyOf(lane.holders())) {
                String doom = holder.doom();
                if (doom != null) {
                    if (!lane.ledger().isEvicted(holder.id())) {
                        lane.evict(holder, doom);
                    }
                    BinSet rest = toFollowers(lane, holder.holding(lane.id()).newest());
                    rest = toOtherWorkers(lane, rest, takers);
                    left.add(new Orphans(lane, toSuccessor(lane, rest, holder, takers, share), share));
                }
            }
        }
        left.removeIf(orphans -> orphans.bins().isEmpty());
        if (left.isEmpty()) {
            return;
        }
        Map<String, Long> heldBytes = new HashMap<>();
        takers.forEach(taker -> taker.holdings().keySet().forEach(lane -> addHeld(heldBytes, taker, lane, 1)));
        for (Orphans orphans : left) {
            LaneId lane = orphans.lane().id();
            List<Member> roomy = withDiskToSpare(takers, heldBytes, loads.bytes(lane, orphans.bins()));
            roomy.forEach(taker -> addHeld(heldBytes, taker, lane, -1));
            spread(orphans.lane(), orphans.bins(), share ? roomy : withTimeToSpare(roomy), orphans.evenOut());
            roomy.forEach(taker -> addHeld(heldBytes, taker, lane, 1));
        }
    }

    private void addHeld(Map<String, Long> bytesByWorker, Member member, LaneId lane, int sign) {
        bytesByWorker.merge(
                member.worker(), sign * loads.bytes(lane, member.holding(lane).pinned()), Long::sum);
    }

    /// Those whose disks have room for so much more, or failing that for a part of it. A full disk is better than none.
    private List<Member> withDiskToSpare(List<Member> takers, Map<String, Long> heldBytes, long bytes) {
        return LongStream.of(bytes, bytes / SPREAD)
                .mapToObj(needed -> takers.stream()
                        .filter(taker -> heldBytes.getOrDefault(taker.worker(), 0L) + needed
                                <= loads.diskBytes(taker) * StandbyRoom.DISK_TO_BEAR)
                        .toList())
                .filter(roomy -> !roomy.isEmpty())
                .findFirst()
                .orElse(takers);
    }

    /// Bins that no follower has must be loaded and replayed, which on a busy thread would take long and delay its own.
    /// The less busy half always counts, so that the bins are still spread wide.
    private List<Member> withTimeToSpare(List<Member> takers) {
        ToDoubleFunction<Member> busy = taker -> loads.isLagging(taker)
                ? 1
                : loads.last(taker).map(WorkerMessage.Load::busy).orElse(0.0);
        double median = takers.stream()
                .mapToDouble(busy)
                .sorted()
                .skip(takers.size() / 2)
                .findFirst()
                .orElse(0);
        return takers.stream()
                .filter(taker -> busy.applyAsDouble(taker) <= Math.max(BUSY, median + BUSIER))
                .toList();
    }

    /// A drained worker is better than none.
    private List<Member> takers() {
        List<Member> takers = roster.takers();
        return takers.isEmpty()
                ? roster.responsive().stream()
                        .filter(member -> !member.heartbeat().leaving())
                        .toList()
                : takers;
    }

    /// Whether some writer's thread held nothing before.
    private boolean hasNewcomer(List<Member> takers) {
        Set<Slot> holding = roster.members().stream()
                .filter(member -> !member.holdings().isEmpty())
                .map(Member::slot)
                .collect(Collectors.toSet());
        return takers.stream().anyMatch(taker -> !holding.contains(taker.slot()));
    }

    /// Those who get a stage's bins at first. Exchanges take turns, so that few writers have two.
    private List<Member> firstTakers(Stage stage, List<Member> takers) {
        int count = stage.lanes()
                * Math.max(
                        EXCHANGE_READERS,
                        Math.ceilDiv(takers.size(), layout.spec().lanes()));
        if (stage.kind() != Stage.Kind.EXCHANGE || count >= takers.size()) {
            return takers;
        }
        return IntStream.range(0, count)
                .mapToObj(i -> takers.get((i * takers.size() / count + stage.index()) % takers.size()))
                .toList();
    }

    /// Lays the stage's bins end to end and gives each writer an equal range, so that each lane has few writers.
    private void placeRanges(Lane lane, List<Member> takers) {
        Stage stage = layout.stage(lane.id().stage());
        long total = (long) stage.lanes() * stage.binsPerLane();
        int first = stage.binNumber(lane.id().index(), 0);
        for (int bin = 0; bin < stage.binsPerLane() && !takers.isEmpty(); ) {
            int taker = (int) ((first + (long) bin) * takers.size() / total);
            int end = (int) Math.min(stage.binsPerLane(), Math.ceilDiv((taker + 1) * total, takers.size()) - first);
            lane.place(BinSet.range(bin, end), takers.get(taker));
            bin = end;
        }
    }

    /// Gives bins to writers that already hold them, the ready ones first. Returns the rest.
    private BinSet toFollowers(Lane lane, BinSet orphans) {
        BinSet rest = orphans;
        List<Member> holders = lane.holders().stream()
                .sorted(Comparator.comparing(roster::isDemoted))
                .toList();
        for (boolean onlyReady : new boolean[] {true, false}) {
            for (Member holder : holders) {
                if (!rest.isEmpty()
                        && roster.isResponsive(holder)
                        && (onlyReady || !roster.isDemoted(holder))
                        && !holder.heartbeat().leaving()) {
                    LaneShare holding = holder.holding(lane.id());
                    BinSet warm = holder.followed(lane.id()).warm().union(holding.head());
                    BinSet held = onlyReady ? holding.pinned().intersect(warm) : holding.pinned();
                    rest = give(lane, rest, rest.intersect(held), holder);
                }
            }
        }
        return rest;
    }

    /// Has the second try of a stuck input made on another worker, in case the first one's machine was at fault. A
    /// bin's latest hang decides, as it has got past the others. Returns the rest.
    private BinSet toOtherWorkers(Lane lane, BinSet orphans, List<Member> takers) {
        BinSet rest = orphans;
        for (StuckInput stuck : lane.ledger().stuck().all().reversed()) {
            HungCall call = stuck.call();
            if (rest.contains(call.bin()) && stuck.phase() == StuckInput.Phase.DUE) {
                List<Member> others = takers.stream()
                        .filter(taker -> !taker.worker().equals(call.writer().worker()))
                        .toList();
                spread(lane, BinSet.of(call.bin()), offMachineOf(call.writer(), others), false);
                rest = others.isEmpty() ? rest : rest.minus(BinSet.of(call.bin()));
            }
        }
        return rest;
    }

    /// Those that run on another machine than a writer's, or all if none does.
    private List<Member> offMachineOf(Writer writer, List<Member> takers) {
        Member known = roster.find(Slot.of(writer));
        Site site = known == null ? Site.UNKNOWN : known.heartbeat().site();
        List<Member> far = takers.stream()
                .filter(taker -> taker.heartbeat().site().distanceTo(site) != Site.Distance.PROCESS)
                .toList();
        return far.isEmpty() ? takers : far;
    }

    /// Gives bins to the new writer on the old one's thread, whose disk is warm. Returns the rest.
    ///
    /// @param share whether to stop at an equal share, and leave some for newcomers
    private BinSet toSuccessor(Lane lane, BinSet orphans, Member old, List<Member> takers, boolean share) {
        Member successor = roster.find(old.slot());
        if (orphans.isEmpty() || successor == null || !takers.contains(successor)) {
            return orphans;
        }
        Stage stage = layout.stage(lane.id().stage());
        int room = Math.ceilDiv(stage.lanes() * stage.binsPerLane(), takers.size()) - successor.ownedIn(stage.index());
        return give(lane, orphans, share ? BinSet.of(orphans.stream().limit(Math.max(0, room))) : orphans, successor);
    }

    /// Tops up the writers with the fewest of the stage's bins, favouring those that read the lane anyway.
    private void spread(Lane lane, BinSet orphans, List<Member> takers, boolean evenOut) {
        if (orphans.isEmpty() || takers.isEmpty()) {
            return;
        }
        record Candidate(Member member, int owned, int rank) {}
        int size = orphans.size();
        Stage stage = layout.stage(lane.id().stage());
        int laneCost = Math.ceilDiv(stage.lanes() * stage.binsPerLane(), takers.size() * LANES_PER_SHARE);
        // A writer that has just been replaced is yet to be evicted, and its bins will go to its successor.
        Map<Slot, Integer> ownedBySlot = roster.members().stream()
                .filter(member -> !member.isDoomed())
                .collect(Collectors.toMap(Member::slot, member -> member.ownedIn(stage.index()), Integer::sum));
        Map<Boolean, List<Candidate>> byReading = takers.stream()
                .map(taker -> {
                    int owned = ownedBySlot.getOrDefault(taker.slot(), 0);
                    boolean reads = taker.holdings().containsKey(lane.id());
                    return new Candidate(
                            taker,
                            owned,
                            reads
                                    ? owned
                                    : owned + size / SPREAD + taker.holdings().size() * laneCost);
                })
                .sorted(Comparator.comparingInt(Candidate::rank))
                .collect(Collectors.partitioningBy(
                        candidate -> candidate.member().holdings().containsKey(lane.id())));
        List<Candidate> chosen = Stream.concat(
                        byReading.getOrDefault(true, List.of()).stream(),
                        byReading.getOrDefault(false, List.of()).stream()
                                .limit(evenOut ? SPREAD : mostNewcomers(lane, orphans)))
                .sorted(Comparator.comparingInt(Candidate::rank)
                        .thenComparing(candidate -> candidate.member().slot()))
                .limit(firstTakers(stage, takers).size() < takers.size() ? EXCHANGE_READERS / 2 : SPREAD)
                .toList();
        int[] counts = chosen.stream().mapToInt(Candidate::owned).toArray();
        // After a failure, output resumes only when the writer that takes the most has loaded them.
        int most = evenOut ? size : Math.ceilDiv(size, counts.length);
        for (int bin = 0; bin < size; bin++) {
            int least = -1;
            for (int i = 0; i < counts.length; i++) {
                if (counts[i] - chosen.get(i).owned() < most && (least < 0 || counts[i] < counts[least])) {
                    least = i;
                }
            }
            counts[least]++;
        }
        BinSet rest = orphans;
        for (int i = 0; i < counts.length; i++) {
            Candidate candidate = chosen.get(i);
            rest = give(lane, rest, BinSet.of(rest.stream().limit(counts[i] - candidate.owned())), candidate.member());
        }
    }

    /// How many writers may begin to read a lane, to take these of its bins.
    private long mostNewcomers(Lane lane, BinSet orphans) {
        Stage stage = layout.stage(lane.id().stage());
        long writers = roster.latest().size();
        if (writers < (long) MANY_WRITERS * stage.lanes()) {
            return SPREAD;
        }
        return Math.max(
                Math.ceilDiv(loads.bytes(lane.id(), orphans), NEWCOMER_BYTES),
                Math.ceilDiv(
                        NEWCOMERS_PER_SHARE * writers * orphans.size(), (long) stage.lanes() * stage.binsPerLane()));
    }

    private static BinSet give(Lane lane, BinSet orphans, BinSet some, Member taker) {
        if (!some.isEmpty()) {
            lane.place(some, taker);
        }
        return orphans.minus(some);
    }
}
