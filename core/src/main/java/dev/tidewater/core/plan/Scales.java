package dev.tidewater.core.plan;

import dev.tidewater.core.plan.BinLoad.Freedom;
import java.util.List;
import java.util.function.ToDoubleFunction;

/// Weighs bins in two dimensions, CPU and bytes, and keeps each host's level in both as bins move. A level of 1 is
/// the host's fair share.
///
/// Weights depend on the bins and not on where they are, which is why a second plan finds nothing to do.
final class Scales {
    static final int CPU = 0;
    static final int BYTES = 1;
    /// How much more an uneven CPU matters than uneven state: it is what shows in latency.
    private static final double[] IMPORTANCE = {0.8, 0.2};
    /// What each host's bins weigh together even when idle and empty, so that the count decides when nothing else does.
    private static final double[] IDLE = {0.01, 1 << 20};
    /// The most that one bin weighs, in fair shares. A bin that needs a whole writer gets one, but no plan tries to
    /// even out what lies beyond. A huge bin leaves room for others, so that its host's CPU is not wasted.
    private static final double[] HEAVIEST = {1, 0.5};

    private final List<Host> hosts;
    private final double[] speeds;
    private final double[][] weights;
    private final double[][] levels;

    Scales(List<Host> hosts, List<BinLoad> bins) {
        this.hosts = hosts;
        this.speeds = hosts.stream().mapToDouble(Host::speed).toArray();
        this.weights = new double[][] {weigh(bins, CPU, BinLoad::cpu), weigh(bins, BYTES, BinLoad::bytes)};
        this.levels = new double[2][hosts.size()];
        for (int bin = 0; bin < bins.size(); bin++) {
            add(bin, bins.get(bin).host(), 1);
        }
    }

    private double[] weigh(List<BinLoad> bins, int dimension, ToDoubleFunction<BinLoad> measure) {
        double capacity =
                hosts.stream().filter(Host::accepts).mapToDouble(Host::speed).sum();
        double idle = IDLE[dimension] * capacity / bins.size();
        double[] raw = bins.stream()
                .mapToDouble(bin -> hosts.get(bin.host()).accepts() || bin.freedom() == Freedom.MUST_MOVE
                        ? measure.applyAsDouble(bin) + idle
                        : 0)
                .toArray();
        // With about as many hosts as bins, a lower cap would make all bins weigh the same.
        double heaviest = bins.size() > 4 * capacity ? HEAVIEST[dimension] : 1;
        double share = Double.MAX_VALUE;
        for (int round = 0; round < 16; round++) {
            double sum = 0;
            for (double weight : raw) {
                sum += Math.min(weight, share * heaviest);
            }
            if (sum == 0 || sum / capacity > share * 0.999) {
                break;
            }
            share = sum / capacity;
        }
        for (int bin = 0; bin < raw.length; bin++) {
            raw[bin] = Math.min(raw[bin] / share, heaviest);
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

    /// Whether the bin needs a writer of its own.
    boolean isTooHot(int bin) {
        return weights[CPU][bin] >= HEAVIEST[CPU];
    }

    double level(int dimension, int host) {
        return levels[dimension][host];
    }

    double peak(int host) {
        return Math.max(levels[CPU][host], levels[BYTES][host]);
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
