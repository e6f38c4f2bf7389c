package dev.tidewater.core.plan;

import dev.tidewater.core.model.LaneId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Which hosts read which lanes, as bins move. A host fetches and passes over all of a lane however few of its bins
/// it has, so one that reads a dozen has no time left for its own events.
final class Readers {
    /// A lane is wide if it has the work of so many hosts.
    private static final double WIDE_SHARES = 2.5;
    /// Among fewer hosts, standbys alone have most of them read most lanes.
    private static final int LEAST_HOSTS = 12;

    private final Scales scales;
    /// Each bin's lane, numbered across stages.
    private final int[] laneOf;

    private final BitSet[] lanesOn;
    private final int[][] counts;
    private final double[][] cpu;
    /// The lanes in which each host stood by before the plan.
    private final BitSet[] followed;

    /// What each lane weighs, in fair shares.
    private final double[] shares;

    private final boolean areWide;

    /// @param bins ordered by lane
    Readers(int hosts, List<BinLoad> bins, Scales scales) {
        this.scales = scales;
        laneOf = new int[bins.size()];
        for (int bin = 1; bin < laneOf.length; bin++) {
            LaneId lane = bins.get(bin).lane();
            laneOf[bin] = laneOf[bin - 1] + (lane.equals(bins.get(bin - 1).lane()) ? 0 : 1);
        }
        lanesOn = Stream.generate(BitSet::new).limit(hosts).toArray(BitSet[]::new);
        counts = new int[hosts][lanes()];
        cpu = new double[hosts][lanes()];
        followed = Stream.generate(BitSet::new).limit(hosts).toArray(BitSet[]::new);
        shares = new double[lanes()];
        for (int bin = 0; bin < laneOf.length; bin++) {
            add(bin, bins.get(bin).host(), 1);
            shares[laneOf[bin]] += scales.weight(Scales.CPU, bin);
            for (int standby : bins.get(bin).standbys()) {
                followed[standby].set(laneOf[bin]);
            }
        }
        areWide = hosts >= LEAST_HOSTS
                && Arrays.stream(shares).filter(share -> share >= WIDE_SHARES).sum()
                        > Arrays.stream(shares).sum() / 2;
    }

    /// Whether reading the lane costs a host several times the traffic of its own bins. An owner's standbys are then
    /// the lane's other owners, so the hosts that read it are those that have some of its bins.
    boolean isWide(int lane) {
        return shares[lane] >= WIDE_SHARES;
    }

    /// Whether the cluster is large, and most of its work is in wide lanes.
    boolean areWide() {
        return areWide;
    }

    boolean follows(int host, int lane) {
        return followed[host].get(lane);
    }

    /// Whether the host has bins in the lane, but more of its work in another.
    boolean isGuest(int host, int lane) {
        return reads(host, lane) && lanesOn(host).anyMatch(other -> cpu[host][other] > cpu[host][lane]);
    }

    int lanes() {
        return laneOf.length == 0 ? 0 : laneOf[laneOf.length - 1] + 1;
    }

    int laneOf(int bin) {
        return laneOf[bin];
    }

    /// The heaviest first.
    List<Integer> lanesByWork(int host) {
        return lanesOn(host)
                .boxed()
                .sorted(Comparator.comparingDouble(lane -> -cpu[host][lane]))
                .toList();
    }

    IntStream lanesOn(int host) {
        return lanesOn[host].stream();
    }

    boolean reads(int host, int lane) {
        return lanesOn[host].get(lane);
    }

    boolean shareALane(int host, int other) {
        return lanesOn[host].intersects(lanesOn[other]);
    }

    /// What the host's bins in the lane weigh, in fair shares.
    double cpu(int host, int lane) {
        return cpu[host][lane];
    }

    void move(int bin, int from, int to) {
        add(bin, from, -1);
        add(bin, to, 1);
    }

    private void add(int bin, int host, int sign) {
        int lane = laneOf[bin];
        counts[host][lane] += sign;
        cpu[host][lane] += sign * scales.weight(Scales.CPU, bin);
        lanesOn[host].set(lane, counts[host][lane] > 0);
    }
}
