package dev.tidewater.core.plan;

import dev.tidewater.core.plan.BinLoad.Freedom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/// Chooses the bins that go from one host to another: those that carry the most load for their bytes.
final class TransferChooser {
    /// What moving a bin costs whatever its size, as a share of the average bin. Empty ones would otherwise all go.
    private static final double PER_BIN = 0.25;

    private final Arrangement draft;
    private final List<Host> hosts;
    private final List<BinLoad> bins;
    private final Scales scales;
    private final Readers readers;
    private final List<List<Integer>> binsOn = new ArrayList<>();

    TransferChooser(Arrangement draft) {
        this.draft = draft;
        this.hosts = draft.hosts;
        this.bins = draft.bins;
        this.scales = draft.scales;
        this.readers = draft.readers;
        hosts.forEach(_ -> binsOn.add(new ArrayList<>()));
        listBins();
    }

    /// To be called when bins have moved in another way.
    void listBins() {
        binsOn.forEach(List::clear);
        for (int bin = 0; bin < bins.size(); bin++) {
            binsOn.get(draft.hostOf(bin)).add(bin);
        }
    }

    List<Integer> binsOn(int host) {
        return Collections.unmodifiableList(binsOn.get(host));
    }

    /// Takes in that some of a host's bins have been moved in the draft.
    void onLeft(int from) {
        List<Integer> own = binsOn.get(from);
        own.stream()
                .filter(bin -> draft.hostOf(bin) != from)
                .forEach(bin -> binsOn.get(draft.hostOf(bin)).add(bin));
        own.removeIf(bin -> draft.hostOf(bin) != from);
    }

    boolean helps(int bin, int from, int to) {
        return draft.fits(bin, to)
                && !hosts.get(to).overloaded()
                && (draft.disks.relieves(bins.get(bin).bytes(), from, to)
                        || scales.improves(bin, from, to, Planner.TOLERANCE / 2));
    }

    /// Moves bins of these lanes for as long as it is `wanted` and helps. Returns whether any moved.
    boolean move(int from, int to, int dimension, IntPredicate lanes, BooleanSupplier wanted) {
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
