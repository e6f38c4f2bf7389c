package dev.tidewater.core.plan;

import dev.tidewater.core.plan.BinLoad.Freedom;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/// Weighs bins in two dimensions, CPU and bytes, and keeps each host's level in both as bins move. A level of 1 is
/// the host's fair share.
///
/// Weights depend on the bins and not on where they are, which is why a second plan finds nothing to do.
final class Scales {
    static final int CPU = 0;
    static final int BYTES = 1;
    /// How much more an uneven CPU matters than uneven state: it is what shows in latency.
    private static final double[] IMPORTANCE = {0.8, 0.2};
    /// The CPU that a fair share of bytes counts as, so that bytes decide when there is no traffic.
    private static final double IDLE_CPU = 0.01;
    /// The bytes that a fair share of bins counts as, so that their number decides when there is no state either.
    private static final double EMPTY_BYTES = 1 << 20;
    /// The most that a bin's bytes weigh, in fair shares. A huge bin leaves room for others, or its host's CPU would
    /// idle.
    private static final double HUGE = 0.5;

    private final double[] speeds;
    private final double capacity;
    /// Whether each bin takes part in the balance.
    private final boolean[] counted;

    private final double[][] weights = new double[2][];
    private final double[][] levels;

    /// @param speeds each host's part in the balance
    Scales(List<Host> hosts, double[] speeds, List<BinLoad> bins) {
        this.speeds = speeds;
        capacity = IntStream.range(0, speeds.length)
                .filter(host -> hosts.get(host).accepts())
                .mapToDouble(host -> speeds[host])
                .sum();
        counted = new boolean[bins.size()];
        for (int bin = 0; bin < counted.length; bin++) {
            counted[bin] =
                    hosts.get(bins.get(bin).host()).accepts() || bins.get(bin).freedom() == Freedom.MUST_MOVE;
        }
        IntToDoubleFunction bytes = bin -> bins.get(bin).bytes() + EMPTY_BYTES * capacity / bins.size();
        // With about as many hosts as bins, a cap below 1 would make all bins weigh the same.
        double huge = bins.size() > 4 * capacity ? HUGE : 1;
        double[] sizes = shares(bytes, _ -> huge);
        weights[CPU] = shares(bin -> bins.get(bin).cpu() + IDLE_CPU * sizes[bin], _ -> 1);
        // A bin that needs a whole writer fills it in both dimensions, or others would be put there for their bytes.
        weights[BYTES] = shares(
                bin -> isTooHot(bin) ? Long.MAX_VALUE : bytes.applyAsDouble(bin), bin -> isTooHot(bin) ? 1 : huge);
        levels = new double[2][hosts.size()];
        for (int bin = 0; bin < bins.size(); bin++) {
            add(bin, bins.get(bin).host(), 1);
        }
    }

    /// Turns a measure into fair shares, each at most its bin's cap. What lies beyond a cap cannot be evened out, so
    /// it is left out of the fair share too.
    private double[] shares(IntToDoubleFunction measure, IntToDoubleFunction cap) {
        double[] raw = new double[counted.length];
        double[] caps = new double[counted.length];
        Arrays.setAll(raw, bin -> counted[bin] ? measure.applyAsDouble(bin) : 0);
        Arrays.setAll(caps, cap);
        double share = Double.MAX_VALUE;
        while (true) {
            double rest = 0;
            double room = capacity;
            for (int bin = 0; bin < raw.length; bin++) {
                boolean capped = raw[bin] >= share * caps[bin];
                rest += capped ? 0 : raw[bin];
                room -= capped ? caps[bin] : 0;
            }
            if (rest == 0 || room <= 0 || rest / room >= share) {
                break;
            }
            share = rest / room;
        }
        for (int bin = 0; bin < raw.length; bin++) {
            raw[bin] = Math.min(raw[bin] / share, caps[bin]);
        }
        return raw;
    }

    void move(int bin, int from, int to) {
        add(bin, from, -1);
        add(bin, to, 1);
    }

    private void add(int bin, int host, int sign) {
        levels[CPU][host] += sign * weights[CPU][bin] / speeds[host];
        levels[BYTES][host] += sign * weights[BYTES][bin] / speeds[host];
    }

    double weight(int dimension, int bin) {
        return weights[dimension][bin];
    }

    /// What the average bin weighs, in either dimension.
    double meanWeight() {
        return capacity / counted.length;
    }

    /// Whether the bin needs a writer of its own.
    boolean isTooHot(int bin) {
        return weights[CPU][bin] >= 1;
    }

    double level(int dimension, int host) {
        return levels[dimension][host];
    }

    /// The level that some hosts would all have if they shared their bins evenly.
    double meanLevel(int dimension, List<Integer> hosts) {
        return hosts.stream()
                        .mapToDouble(host -> levels[dimension][host] * speeds[host])
                        .sum()
                / size(hosts);
    }

    /// How many fair shares some hosts are to have together.
    double size(List<Integer> hosts) {
        return hosts.stream().mapToDouble(host -> speeds[host]).sum();
    }

    double peak(int host) {
        return Math.max(levels[CPU][host], levels[BYTES][host]);
    }

    /// What the host's peak would be with one more bin.
    double peakWith(int bin, int host) {
        return Math.max(
                levels[CPU][host] + weights[CPU][bin] / speeds[host],
                levels[BYTES][host] + weights[BYTES][bin] / speeds[host]);
    }

    double blend(int host) {
        return IMPORTANCE[CPU] * levels[CPU][host] + IMPORTANCE[BYTES] * levels[BYTES][host];
    }

    /// Whether a move lowers the sum of squared levels by more than noise would. Only such moves are made, so
    /// planning ends and never undoes itself.
    boolean improves(int bin, int from, int to, double margin) {
        double gain = 0;
        for (int dimension = CPU; dimension <= BYTES; dimension++) {
            double weight = weights[dimension][bin];
            double shift = weight * (1 / speeds[from] + 1 / speeds[to]) / 2;
            gain += IMPORTANCE[dimension] * weight * (levels[dimension][from] - levels[dimension][to] - shift - margin);
        }
        return gain > 0;
    }
}
