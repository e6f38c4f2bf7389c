package dev.tidewater.core.plan;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.BinLoad.Freedom;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/// Decides which bins move where. It moves bins only off hosts that are well above their fair share or onto ones well
/// below it, first to hosts that have them already. Of the others it takes those that carry the most load for their
/// bytes, and favours hosts that read the lane already. Where lanes are wide, [LaneBalance] chooses the hosts.
public final class Planner {
    /// How far from its fair share a host may be and still be left alone.
    public static final double TOLERANCE = 0.1;
    /// How many partners a host tries in each pass.
    static final int PARTNERS = 4;

    private static final int MAX_PASSES = 64;
    private static final int GATHERINGS = 4;

    /// The steps, and what they do to each worker that they touch.
    ///
    /// @param homelessBins how many bins must move, but fit on no disk that they may go to
    public record Result(List<Step> steps, List<Plan.LoadChange> loads, int homelessBins) {}

    private final List<Host> hosts;
    private final List<BinLoad> bins;
    private final Arrangement draft;
    private final Scales scales;
    private final Readers readers;
    private final int[] takers;
    private final TransferChooser transfers;
    private final LaneBalance wideLanes;

    /// @param bins ordered by lane and bin
    public Planner(List<Host> hosts, List<BinLoad> bins) {
        this.hosts = hosts;
        this.bins = bins;
        this.draft = new Arrangement(hosts, bins);
        this.scales = draft.scales;
        this.readers = draft.readers;
        this.takers = draft.takers;
        this.transfers = new TransferChooser(draft);
        this.wideLanes = new LaneBalance(draft, transfers);
    }

    /// Moves only the bins that must move.
    public Result evacuate() {
        new Evacuation(draft).toEmptiest();
        return draft.result();
    }

    /// Moves the bins that must move, and then evens out the load.
    public Result rebalance() {
        new Evacuation(draft).toEmptiest();
        transfers.listBins();
        List<Integer> empty = nearlyEmpty(Arrays.stream(takers).boxed().toList());
        // Standbys decide how a cluster is evened out, but not whether, or a second plan might not be empty.
        boolean hasStandbys = bins.stream().anyMatch(bin -> !bin.standbys().isEmpty());
        boolean isUneven = (hasStandbys || readers.areWide()) && new Planner(hosts, bins).evenOut();
        if (isUneven) {
            promote((bin, to) -> !readers.areWide() || empty.contains(to) || wideLanes.mayGo(bin, to));
        }
        // Shedding first would give each of them a little of every lane.
        empty.forEach(this::fillEmpty);
        boolean gathers = readers.areWide() && (isUneven || new Planner(hosts, bins).wideLanes.areScattered());
        settle();
        for (int round = 0; gathers && round < GATHERINGS && wideLanes.gather(); round++) {
            settle();
        }
        return draft.result();
    }

    private void settle() {
        boolean moved = true;
        for (int pass = 0; moved && pass < MAX_PASSES; pass++) {
            moved = evenOut();
        }
    }

    /// One pass over the hosts. Returns whether any bin moved.
    private boolean evenOut() {
        if (readers.areWide()) {
            return wideLanes.evenOut();
        }
        boolean moved = false;
        for (int host : draft.ranked(other -> -scales.peak(other), takers.length)) {
            moved |= shed(host, Scales.CPU);
            moved |= shed(host, Scales.BYTES);
        }
        for (int host : takers) {
            moved |= fill(host);
        }
        return moved;
    }

    /// Gives those of the hosts that have under half of their share the rest of it, and changes nothing else.
    public Result refill(List<Integer> targets) {
        List<Integer> empty = nearlyEmpty(targets);
        promote((_, to) -> empty.contains(to));
        empty.forEach(this::fillEmpty);
        if (readers.areWide()) {
            empty.forEach(wideLanes::takeFromGuests);
        }
        return draft.result();
    }

    private void fillEmpty(int host) {
        var _ = readers.areWide() ? wideLanes.fill(host) : fill(host);
    }

    /// Hands bins to those of their standbys that have room, from hosts with more than their share. As with any move,
    /// one of the two has to be well off its share to begin with.
    private void promote(BiPredicate<Integer, Integer> binMayGoTo) {
        BitSet over = new BitSet();
        BitSet under = new BitSet();
        for (int host : takers) {
            over.set(host, scales.peak(host) > 1 + TOLERANCE);
            under.set(host, scales.peak(host) < 1 - TOLERANCE);
        }
        for (int each = 0; each < bins.size(); each++) {
            int bin = each;
            int from = draft.hostOf(bin);
            if (!bins.get(bin).standbys().isEmpty()
                    && bins.get(bin).freedom() == Freedom.FREE
                    && !scales.isTooHot(bin)
                    && scales.peak(from) > 1) {
                draft.standbys(bin)
                        .filter(to -> binMayGoTo.test(bin, to)
                                && (over.get(from) || under.get(to))
                                && scales.peakWith(bin, to) <= 1 + TOLERANCE
                                && transfers.helps(bin, from, to))
                        .findFirst()
                        .ifPresent(to -> draft.move(bin, to));
            }
        }
        transfers.listBins();
    }

    private List<Integer> nearlyEmpty(List<Integer> targets) {
        return targets.stream().filter(host -> scales.peak(host) < 0.5).toList();
    }

    /// Moves each lane's bins to the hosts that are named for them, however even that is.
    public Result sendTo(Map<LaneId, Map<Slot, BinSet>> homes) {
        Map<Slot, Integer> bySlot = new HashMap<>();
        Arrays.stream(takers).forEach(host -> bySlot.put(hosts.get(host).slot(), host));
        for (int index = 0; index < bins.size(); index++) {
            BinLoad bin = bins.get(index);
            for (var home : homes.getOrDefault(bin.lane(), Map.of()).entrySet()) {
                Integer to = home.getValue().contains(bin.bin()) ? bySlot.get(home.getKey()) : null;
                if (to != null
                        && to != draft.hostOf(index)
                        && bin.freedom() != Freedom.FIXED
                        && draft.fits(index, to)) {
                    draft.move(index, to);
                }
            }
        }
        return draft.result();
    }

    /// Moves the bins that must move to the given hosts, in equal ranges.
    public Result moveTo(List<Integer> targets) {
        new Evacuation(draft).toRanges(targets);
        return draft.result();
    }

    private boolean shed(int from, int dimension) {
        if (scales.level(dimension, from) <= 1 + TOLERANCE) {
            return false;
        }
        boolean moved = false;
        for (boolean progress = true; progress && scales.level(dimension, from) > 1 + TOLERANCE / 2; ) {
            progress = false;
            for (int to : draft.ranked(
                    host -> hosts.get(host).overloaded()
                            ? Double.MAX_VALUE
                            : Arrangement.rank(scales.level(dimension, host), readers.shareALane(from, host)),
                    PARTNERS)) {
                BooleanSupplier wanted = () -> scales.level(dimension, from) > 1 && scales.level(dimension, to) < 1;
                progress |= transfers.move(from, to, dimension, lane -> readers.reads(to, lane), wanted)
                        || transferOneLane(from, to, dimension, wanted);
            }
            moved |= progress;
        }
        return moved;
    }

    /// Tries the lanes in turn, the donor's heaviest first.
    private boolean transferOneLane(int from, int to, int dimension, BooleanSupplier wanted) {
        return readers.lanesByWork(from).stream()
                .anyMatch(one -> transfers.move(from, to, dimension, lane -> lane == one, wanted));
    }

    /// Takes what all the holders of one lane can spare, and only then turns to another.
    private boolean fill(int to) {
        if (scales.peak(to) >= 1 - TOLERANCE) {
            return false;
        }
        boolean moved = false;
        BitSet tried = new BitSet();
        for (int next; scales.peak(to) < 1 - TOLERANCE / 2 && (next = richestLane(to, tried)) >= 0; ) {
            int one = next;
            tried.set(one);
            for (int from : draft.owners(one)) {
                moved |= transfers.move(
                        from, to, Scales.CPU, lane -> lane == one, () -> scales.peak(to) < 1 && spare(from) > 0);
            }
        }
        return moved;
    }

    /// The untried lane whose holders can spare most, or -1. One that the host reads already comes first.
    private int richestLane(int to, BitSet tried) {
        double[] offers = new double[readers.lanes()];
        for (int from : takers) {
            double spare = spare(from);
            if (spare > 0) {
                readers.lanesOn(from).forEach(lane -> offers[lane] += Math.min(spare, readers.cpu(from, lane)));
            }
        }
        return IntStream.range(0, offers.length)
                .filter(lane -> offers[lane] > 0 && !tried.get(lane))
                .boxed()
                .max(Comparator.<Integer, Boolean>comparing(lane -> readers.reads(to, lane))
                        .thenComparingDouble(lane -> offers[lane]))
                .orElse(-1);
    }

    private double spare(int host) {
        return transfers.binsOn(host).size() < 2 ? 0 : scales.level(Scales.CPU, host) - (1 - TOLERANCE / 4);
    }
}
