package dev.tidewater.core.plan;

import dev.tidewater.core.plan.BinLoad.Freedom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/// Decides which bins move where. It moves bins only off hosts that are well above their fair share or onto ones well
/// below it, takes those that carry the most load for their bytes, and favours hosts that read the lane already.
public final class Planner {
    /// How far from its fair share a host may be and still be left alone.
    public static final double TOLERANCE = 0.1;
    /// What reading one more lane is worth, in fair shares.
    private static final double NEW_LANE = 0.15;
    /// The least that a host takes of a drained one, or hundreds would each read its lane for one bin.
    private static final double LEAST_RUN = 0.8 * TOLERANCE;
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
    private final Disks disks;
    private final Scales scales;
    private final int[] takers;
    private final int[] hostOf;
    private final Readers readers;

    private final List<List<Integer>> binsOn = new ArrayList<>();

    /// @param bins ordered by lane and bin
    public Planner(List<Host> hosts, List<BinLoad> bins) {
        this.hosts = hosts;
        this.bins = bins;
        this.disks = new Disks(hosts, bins);
        this.scales = new Scales(hosts, disks.sizes(), bins);
        this.takers = IntStream.range(0, hosts.size())
                .filter(host -> hosts.get(host).accepts())
                .toArray();
        this.hostOf = bins.stream().mapToInt(BinLoad::host).toArray();
        this.readers = new Readers(hosts.size(), bins, scales);
        hosts.forEach(_ -> binsOn.add(new ArrayList<>()));
        for (int bin = 0; bin < bins.size(); bin++) {
            binsOn.get(hostOf[bin]).add(bin);
        }
    }

    /// How far the worst host is from its fair share.
    public double imbalance() {
        return Arrays.stream(takers)
                .mapToDouble(host -> Math.abs(scales.peak(host) - 1))
                .max()
                .orElse(0);
    }

    /// Moves only the bins that must move.
    public Result evacuate() {
        placeEvacuees();
        return result();
    }

    /// Moves the bins that must move, and then evens out the load.
    public Result rebalance() {
        placeEvacuees();
        fillEmptyOf(Arrays.stream(takers).boxed().toList());
        boolean moved = true;
        for (int pass = 0; moved && pass < MAX_PASSES; pass++) {
            moved = false;
            for (int host : ranked(other -> -scales.peak(other), takers.length)) {
                moved |= shed(host, Scales.CPU);
                moved |= shed(host, Scales.BYTES);
            }
            for (int host : takers) {
                moved |= fill(host);
            }
        }
        return result();
    }

    /// Gives those of the hosts that have under half of their share the rest of it, and changes nothing else.
    public Result refill(List<Integer> targets) {
        fillEmptyOf(targets);
        return result();
    }

    /// This comes before any shedding, which would give each of them a little of every lane.
    private void fillEmptyOf(List<Integer> targets) {
        targets.stream().filter(host -> scales.peak(host) < 0.5).toList().forEach(this::fill);
    }

    /// Moves the bins that must move to the given hosts, in equal ranges.
    public Result moveTo(List<Integer> targets) {
        int[] named = IntStream.range(0, bins.size()).filter(this::mustMove).toArray();
        for (int i = 0; i < named.length; i++) {
            int to = targets.get((int) ((long) i * targets.size() / named.length));
            if (fits(named[i], to)) {
                move(named[i], to);
            }
        }
        return result();
    }

    private boolean mustMove(int bin) {
        return bins.get(bin).freedom() == Freedom.MUST_MOVE;
    }

    private Result result() {
        long homeless = IntStream.range(0, bins.size())
                .filter(bin -> mustMove(bin) && hostOf[bin] == bins.get(bin).host())
                .count();
        return new Result(Steps.between(hosts, bins, hostOf), Steps.loads(hosts, bins, hostOf), (int) homeless);
    }

    private boolean fits(int bin, int to) {
        return disks.fits(bins.get(bin).bytes(), hostOf[bin], to);
    }

    private boolean helps(int bin, int from, int to) {
        return fits(bin, to)
                && (disks.relieves(bins.get(bin).bytes(), from, to) || scales.improves(bin, from, to, TOLERANCE / 2));
    }

    /// The heavy bins go first, each to the emptiest host. The rest go in runs, until a host has its share.
    private void placeEvacuees() {
        if (takers.length == 0) {
            return;
        }
        List<Integer> evacuees = IntStream.range(0, bins.size())
                .filter(this::mustMove)
                .boxed()
                .sorted(Comparator.comparingDouble(bin -> isHeavy(bin) ? -scales.weight(Scales.CPU, bin) : 0))
                .toList();
        int to = -1;
        double fullAt = 1;
        for (int bin : evacuees) {
            int lane = readers.laneOf(bin);
            if (to < 0 || isHeavy(bin) || scales.blend(to) >= fullAt || !readers.reads(to, lane) || !fits(bin, to)) {
                to = ranked(
                        host -> fits(bin, host)
                                ? rank(scales.blend(host), readers.reads(host, lane))
                                : Double.MAX_VALUE,
                        1)[0];
                fullAt = Math.max(1, scales.blend(to) + LEAST_RUN);
            }
            if (fits(bin, to)) {
                move(bin, to);
            }
        }
        binsOn.forEach(List::clear);
        for (int bin = 0; bin < hostOf.length; bin++) {
            binsOn.get(hostOf[bin]).add(bin);
        }
    }

    private boolean isHeavy(int bin) {
        return scales.weight(Scales.CPU, bin) > 2 * TOLERANCE;
    }

    /// Lower is better. Hosts with room come before all others.
    private static double rank(double level, boolean sharesLane) {
        return level >= 1 ? level + NEW_LANE : sharesLane ? level : level + NEW_LANE;
    }

    private boolean shed(int from, int dimension) {
        if (scales.level(dimension, from) <= 1 + TOLERANCE) {
            return false;
        }
        boolean moved = false;
        for (boolean progress = true; progress && scales.level(dimension, from) > 1 + TOLERANCE / 2; ) {
            progress = false;
            for (int to :
                    ranked(host -> rank(scales.level(dimension, host), readers.shareALane(from, host)), PARTNERS)) {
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

    /// The takers with the lowest ranks, best first.
    private int[] ranked(IntToDoubleFunction rank, int count) {
        int[] best = new int[Math.min(count, takers.length)];
        double[] ranks = new double[best.length];
        int size = 0;
        for (int host : takers) {
            double own = rank.applyAsDouble(host);
            if (size == best.length && own >= ranks[size - 1]) {
                continue;
            }
            int at = size == best.length ? size - 1 : size++;
            for (; at > 0 && ranks[at - 1] > own; at--) {
                ranks[at] = ranks[at - 1];
                best[at] = best[at - 1];
            }
            ranks[at] = own;
            best[at] = host;
        }
        return best;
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
                .mapToLong(bin -> (long) cost(bin, dimension) << Integer.SIZE | bin)
                .sorted()
                .toArray();
        for (int i = 0; i < order.length && wanted.getAsBoolean(); i++) {
            int bin = (int) order[i];
            if (helps(bin, from, to)) {
                move(bin, to);
                binsOn.get(to).add(bin);
            }
        }
        return own.removeIf(bin -> hostOf[bin] != from);
    }

    /// What moving a bin costs for what it sheds, in powers of four. It is coarse so that bins of about the same cost
    /// go in runs, lane by lane. One that the plan moves anyway costs no more bytes.
    private int cost(int bin, int dimension) {
        double unwanted =
                scales.weight(dimension == Scales.CPU ? Scales.BYTES : Scales.CPU, bin) + PER_BIN * scales.meanWeight();
        int cost = Math.clamp(Math.round(Math.log(unwanted / scales.weight(dimension, bin)) / Math.log(4)), -8, 8);
        return cost - (hostOf[bin] == bins.get(bin).host() ? 0 : 2);
    }

    private void move(int bin, int to) {
        disks.move(bins.get(bin).bytes(), hostOf[bin], to);
        scales.move(bin, hostOf[bin], to);
        readers.move(bin, hostOf[bin], to);
        hostOf[bin] = to;
    }
}
