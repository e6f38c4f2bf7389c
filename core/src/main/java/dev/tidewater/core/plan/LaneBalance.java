package dev.tidewater.core.plan;

import static dev.tidewater.core.plan.Planner.TOLERANCE;

import dev.tidewater.core.plan.BinLoad.Freedom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/// Evens out a cluster whose lanes are [wide][Readers#isWide], with as few owners in each as will do. Bins move among
/// a lane's owners, and a host joins another lane only if that leaves one of them far from its share.
///
/// See `journal/few-readers.md`.
final class LaneBalance {
    /// The most that a host may be off its share to spare it or another a lane. Five hosts can then share a lane that
    /// has the work of four, and three a lane whose fourth is drained.
    private static final double MOST_SLACK = 0.25;
    /// The share of its time that a host's bins may take for that. It needs as much again for its standbys.
    private static final double MOST_BUSY = 0.5;
    /// A cluster that is even is left alone, unless that share of its lanes' owners can go.
    private static final double LEAST_GATHERED = 0.1;

    private final Arrangement draft;
    private final Scales scales;
    private final Readers readers;
    private final TransferChooser transfers;
    /// How far from its share a host has to be for a lane to get another owner.
    private final double slack;

    LaneBalance(Arrangement draft, TransferChooser transfers) {
        this.draft = draft;
        this.scales = draft.scales;
        this.readers = draft.readers;
        this.transfers = transfers;
        double busy = draft.fairBusy();
        slack = busy > 0 ? Math.clamp(MOST_BUSY / busy - 1, TOLERANCE, MOST_SLACK) : MOST_SLACK;
    }

    /// Whether the host has bins of that bin's lane, or the bin's own has so much that it needs another lane's help.
    boolean mayGo(int bin, int to) {
        int lane = readers.laneOf(bin);
        return readers.reads(to, lane)
                || (scales.peak(draft.hostOf(bin)) > 1 + slack
                        && scales.meanLevel(Scales.CPU, draft.owners(lane)) > 1 + slack);
    }

    /// One pass. Returns whether any bin moved. Lanes get new owners only once their present ones are level.
    boolean evenOut() {
        boolean moved = false;
        for (int lane = 0; lane < readers.lanes(); lane++) {
            moved |= level(lane, draft.owners(lane));
        }
        if (moved) {
            return true;
        }
        BitSet helped = new BitSet();
        for (int host : draft.ranked(other -> -scales.peak(other), draft.takers.length)) {
            moved |= findHelp(host, Scales.CPU, helped) || findHelp(host, Scales.BYTES, helped);
        }
        for (int host : draft.takers) {
            moved |= scales.peak(host) < 1 - slack && joinRichest(host);
        }
        return moved;
    }

    /// Brings hosts that are off their share to the mean of some, with a lane's bins. Its guests give first.
    private boolean level(int lane, List<Integer> hosts) {
        boolean moved = false;
        for (int each : new int[] {Scales.CPU, Scales.BYTES}) {
            double mean = scales.meanLevel(each, hosts);
            List<Integer> lowestFirst = hosts.stream()
                    .sorted(Comparator.comparingDouble(host -> scales.level(each, host)))
                    .toList();
            List<Integer> over = hosts.stream()
                    .filter(host -> scales.level(each, host) > 1 + TOLERANCE)
                    .toList();
            List<Integer> under = hosts.stream()
                    .filter(host -> scales.peak(host) < 1 - TOLERANCE)
                    .toList();
            List<Integer> donors = lowestFirst.reversed().stream()
                    .sorted(Comparator.comparing(host -> !readers.isGuest(host, lane)))
                    .toList();
            for (int from : donors) {
                for (int to : over.contains(from) ? lowestFirst : under) {
                    moved |= transfers.move(
                            from,
                            to,
                            each,
                            other -> other == lane,
                            () -> scales.level(each, from) > mean && scales.level(each, to) < mean);
                }
            }
        }
        return moved;
    }

    private boolean join(int host, int lane) {
        List<Integer> hosts = new ArrayList<>(draft.owners(lane));
        if (!hosts.contains(host)) {
            hosts.add(host);
        }
        return level(lane, hosts);
    }

    /// A lane gets one more owner in a pass, since that one may then pass some of its other work on.
    private boolean findHelp(int from, int dimension, BitSet helped) {
        if (scales.level(dimension, from) <= 1 + slack || readers.lanesOn(from).anyMatch(helped::get)) {
            return false;
        }
        for (int lane : readers.lanesByWork(from)) {
            for (int to : draft.ranked(host -> rankAsHelp(host, lane, dimension), Planner.PARTNERS)) {
                if (join(to, lane)) {
                    helped.set(lane);
                    return true;
                }
            }
        }
        return false;
    }

    private double rankAsHelp(int host, int lane, int dimension) {
        return draft.hosts.get(host).overloaded() || readers.reads(host, lane)
                ? Double.MAX_VALUE
                : Arrangement.rank(scales.level(dimension, host), readers.follows(host, lane));
    }

    /// Gives a host that has next to nothing its share. Returns whether any bin moved.
    boolean fill(int host) {
        boolean moved = false;
        for (int lane : readers.lanesByWork(host)) {
            moved |= join(host, lane);
        }
        while (scales.peak(host) < 1 - slack && joinRichest(host)) {
            moved = true;
        }
        return moved;
    }

    /// Of the lanes in which it has no bins, it prefers those that it reads as a standby.
    private boolean joinRichest(int host) {
        double[] surplus = new double[readers.lanes()];
        boolean[] hasOwner = new boolean[readers.lanes()];
        for (int owner : draft.takers) {
            readers.lanesOn(owner).forEach(lane -> {
                surplus[lane] += Math.min(scales.peak(owner) - (1 - slack), readers.cpu(owner, lane));
                hasOwner[lane] = true;
            });
        }
        return IntStream.range(0, surplus.length)
                .filter(lane -> hasOwner[lane] && !readers.reads(host, lane))
                .boxed()
                .sorted(Comparator.comparingDouble(lane -> -surplus[lane] - (readers.follows(host, lane) ? slack : 0)))
                .limit(Planner.PARTNERS)
                .anyMatch(lane -> join(host, lane));
    }

    /// Whether the wide lanes have more owners than equal ranges of their bins could give them, and many could leave.
    /// It tries that, and so changes the draft.
    boolean areScattered() {
        long before = pairs();
        return before >= draft.takers.length + wideLanes().count()
                && gather()
                && pairs() <= before * (1 - LEAST_GATHERED);
    }

    private long pairs() {
        return Arrays.stream(draft.takers)
                .flatMap(readers::lanesOn)
                .filter(readers::isWide)
                .count();
    }

    private IntStream wideLanes() {
        return IntStream.range(0, readers.lanes()).filter(readers::isWide);
    }

    /// Takes [guests][Readers#isGuest] out of the lanes that can do without them. Returns whether any left.
    boolean gather() {
        return wideLanes().filter(this::gather).count() > 0;
    }

    /// The same for a host's own lanes.
    void takeFromGuests(int host) {
        readers.lanesByWork(host).stream().filter(readers::isWide).forEach(this::gather);
    }

    private boolean gather(int lane) {
        return draft.owners(lane).stream()
                        .sorted(Comparator.comparingDouble(host -> readers.cpu(host, lane)))
                        .filter(host -> readers.isGuest(host, lane) && keepsEnough(host, lane) && leave(host, lane))
                        .count()
                > 0;
    }

    /// Whether the owners in its main lane would have enough between them, so that none of them joins another again.
    private boolean keepsEnough(int guest, int lane) {
        List<Integer> mates = draft.owners(readers.lanesByWork(guest).getFirst());
        return scales.meanLevel(Scales.CPU, mates) - readers.cpu(guest, lane) / scales.size(mates)
                >= 1 - slack + TOLERANCE / 2;
    }

    /// Moves all of a guest's bins in a lane to its other owners, or none.
    private boolean leave(int guest, int lane) {
        List<Integer> others = draft.owners(lane).stream()
                .filter(host -> host != guest && !draft.hosts.get(host).overloaded())
                .sorted(Comparator.comparing((Integer host) -> readers.isGuest(host, lane))
                        .thenComparingDouble(scales::peak))
                .toList();
        List<Integer> own = transfers.binsOn(guest).stream()
                .filter(bin -> readers.laneOf(bin) == lane)
                .toList();
        if (others.isEmpty()) {
            return false;
        }
        double most = 1 + slack - TOLERANCE / 2;
        double even =
                Math.min(most, scales.meanLevel(Scales.CPU, others) + readers.cpu(guest, lane) / scales.size(others));
        for (int bin : own) {
            Optional<Integer> to = withRoom(others, bin, even).or(() -> withRoom(others, bin, most));
            if (to.isEmpty() || draft.bins.get(bin).freedom() == Freedom.FIXED) {
                own.stream().filter(each -> draft.hostOf(each) != guest).forEach(each -> draft.move(each, guest));
                return false;
            }
            draft.move(bin, to.get());
        }
        transfers.onLeft(guest);
        return true;
    }

    private Optional<Integer> withRoom(List<Integer> hosts, int bin, double mostLevel) {
        return hosts.stream()
                .filter(host -> draft.fits(bin, host) && scales.peakWith(bin, host) <= mostLevel)
                .findFirst();
    }
}
