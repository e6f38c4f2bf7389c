package dev.tidewater.core.plan;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.BinLoad.Freedom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// Decides which bins move where. It moves bins only off hosts that are well above their fair share or onto ones well
/// below it, first to hosts that have them already. Of the others it takes those that carry the most load for their
/// bytes, and favours hosts that read the lane already.
public final class Planner {
    /// How far from its fair share a host may be and still be left alone.
    public static final double TOLERANCE = 0.1;
    /// How many partners a host tries in each pass.
    private static final int PARTNERS = 4;

    /// What moving a bin costs whatever its size, as a share of the average bin. Empty ones would otherwise all go.
    private static final double PER_BIN = 0.25;

    private static final int MAX_PASSES = 64;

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
    private final List<List<Integer>> binsOn = new ArrayList<>();

    /// @param bins ordered by lane and bin
    public Planner(List<Host> hosts, List<BinLoad> bins) {
        this.hosts = hosts;
        this.bins = bins;
        this.draft = new Arrangement(hosts, bins);
        this.scales = draft.scales;
        this.readers = draft.readers;
        this.takers = draft.takers;
        hosts.forEach(_ -> binsOn.add(new ArrayList<>()));
        listBins();
    }

    private void listBins() {
        binsOn.forEach(List::clear);
        for (int bin = 0; bin < bins.size(); bin++) {
            binsOn.get(draft.hostOf(bin)).add(bin);
        }
    }

    /// Moves only the bins that must move.
    public Result evacuate() {
        new Evacuation(draft).toEmptiest();
        return draft.result();
    }

    /// Moves the bins that must move, and then evens out the load.
    public Result rebalance() {
        new Evacuation(draft).toEmptiest();
        listBins();
        List<Integer> empty = nearlyEmpty(Arrays.stream(takers).boxed().toList());
        // Standbys decide how a cluster is evened out, but not whether, or a second plan might not be empty.
        if (bins.stream().anyMatch(bin -> !bin.standbys().isEmpty()) && new Planner(hosts, bins).evenOut()) {
            promote(_ -> true);
        }
        // Shedding first would give each of them a little of every lane.
        empty.forEach(this::fill);
        boolean moved = true;
        for (int pass = 0; moved && pass < MAX_PASSES; pass++) {
            moved = evenOut();
        }
        return draft.result();
    }

    /// One pass over the hosts. Returns whether any bin moved.
    private boolean evenOut() {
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
        promote(empty::contains);
        empty.forEach(this::fill);
        return draft.result();
    }

    /// Hands bins to those of their standbys that have room, from hosts with more than their share. As with any move,
    /// one of the two has to be well off its share to begin with.
    private void promote(IntPredicate targets) {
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
                        .filter(to -> targets.test(to)
                                && (over.get(from) || under.get(to))
                                && scales.peakWith(bin, to) <= 1 + TOLERANCE
                                && helps(bin, from, to))
                        .findFirst()
                        .ifPresent(to -> draft.move(bin, to));
            }
        }
        listBins();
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

    private boolean helps(int bin, int from, int to) {
        return draft.fits(bin, to)
                && !hosts.get(to).overloaded()
                && (draft.disks.relieves(bins.get(bin).bytes(), from, to)
                        || scales.improves(bin, from, to, TOLERANCE / 2));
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
                progress |= transfer(from, to, dimension, lane -> readers.reads(to, lane), wanted)
                        || transferOneLane(from, to, dimension, wanted);
            }
            moved |= progress;
        }
        return moved;
    }

    /// Tries the lanes in turn, the donor's heaviest first.
    private boolean transferOneLane(int from, int to, int dimension, BooleanSupplier wanted) {
        return readers
                .lanesOn(from)
                .boxed()
                .sorted(Comparator.comparingDouble(lane -> -readers.cpu(from, lane)))
                .toList()
                .stream()
                .anyMatch(one -> transfer(from, to, dimension, lane -> lane == one, wanted));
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
            int[] donors = Arrays.stream(takers)
                    .filter(from -> readers.reads(from, one))
                    .toArray();
            for (int from : donors) {
                moved |= transfer(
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
        return binsOn.get(host).size() < 2 ? 0 : scales.level(Scales.CPU, host) - (1 - TOLERANCE / 4);
    }

    /// Moves bins of these lanes for as long as it is `wanted` and helps. Returns whether any moved.
    private boolean transfer(int from, int to, int dimension, IntPredicate lanes, BooleanSupplier wanted) {
        if (from == to || !wanted.getAsBoolean()) {
            return false;
        }
        List<Integer> own = binsOn.get(from);
        // A bin that is too hot for any writer is given room, unless it shares its host with another such bin.
        boolean keepHot = hosts.get(to).speed() <= hosts.get(from).speed()
                && own.stream().filter(scales::isTooHot).count() == 1;
        long[] order = own.stream()
                .filter(bin -> lanes.test(readers.laneOf(bin))
                        && bins.get(bin).freedom() != Freedom.FIXED
                        && !(keepHot && scales.isTooHot(bin))
                        && helps(bin, from, to))
                .mapToLong(bin -> (long) cost(bin, to, dimension) << Integer.SIZE | bin)
                .sorted()
                .toArray();
        for (int i = 0; i < order.length && wanted.getAsBoolean(); i++) {
            int bin = (int) order[i];
            if (helps(bin, from, to)) {
                draft.move(bin, to);
                binsOn.get(to).add(bin);
            }
        }
        return own.removeIf(bin -> draft.hostOf(bin) != from);
    }

    /// What moving a bin costs for what it sheds, in powers of four. It is coarse so that bins of about the same cost
    /// go in runs, lane by lane. One that the plan copies anyway, or that the host has, costs no more bytes.
    private int cost(int bin, int to, int dimension) {
        double unwanted =
                scales.weight(dimension == Scales.CPU ? Scales.BYTES : Scales.CPU, bin) + PER_BIN * scales.meanWeight();
        int cost = Math.clamp(Math.round(Math.log(unwanted / scales.weight(dimension, bin)) / Math.log(4)), -8, 8);
        BinLoad load = bins.get(bin);
        int at = draft.hostOf(bin);
        boolean isCopied = at != load.host() && !load.standbys().contains(at);
        return cost - (isCopied || load.standbys().contains(to) ? 2 : 0);
    }
}
