package dev.tidewater.core.plan;

import dev.tidewater.core.model.LaneId;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Which hosts read which lanes, as bins move. A host fetches and passes over all of a lane however few of its bins
/// it has, so one that reads a dozen has no time left for its own events.
final class Readers {
    private final Scales scales;
    /// Each bin's lane, numbered across stages.
    private final int[] laneOf;

    private final BitSet[] lanesOn;
    private final int[][] counts;
    private final double[][] cpu;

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
        for (int bin = 0; bin < laneOf.length; bin++) {
            add(bin, bins.get(bin).host(), 1);
        }
    }

    int lanes() {
        return laneOf.length == 0 ? 0 : laneOf[laneOf.length - 1] + 1;
    }

    int laneOf(int bin) {
        return laneOf[bin];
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
