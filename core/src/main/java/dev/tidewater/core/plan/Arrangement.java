package dev.tidewater.core.plan;

import dev.tidewater.core.plan.BinLoad.Freedom;
import dev.tidewater.core.plan.Planner.Result;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/// Where each bin would be after the plan so far, and what that does to each host. Bins and hosts are indexes.
final class Arrangement {
    /// What reading one more lane is worth, in fair shares.
    private static final double NEW_LANE = 0.15;

    final List<Host> hosts;
    final List<BinLoad> bins;
    final Disks disks;
    final Scales scales;
    final Readers readers;
    /// The hosts that may be given bins.
    final int[] takers;

    private final int[] hostOf;
    /// What each host's bins take of a usual writer's time.
    private final double[] cpu;

    Arrangement(List<Host> hosts, List<BinLoad> bins) {
        this.hosts = hosts;
        this.bins = bins;
        this.disks = new Disks(hosts, bins);
        this.scales = new Scales(hosts, disks.sizes(), bins);
        this.readers = new Readers(hosts.size(), bins, scales);
        this.takers = IntStream.range(0, hosts.size())
                .filter(host -> hosts.get(host).accepts())
                .toArray();
        this.hostOf = bins.stream().mapToInt(BinLoad::host).toArray();
        this.cpu = new double[hosts.size()];
        bins.forEach(bin -> cpu[bin.host()] += bin.cpu());
    }

    int hostOf(int bin) {
        return hostOf[bin];
    }

    boolean mustMove(int bin) {
        return bins.get(bin).freedom() == Freedom.MUST_MOVE;
    }

    /// The takers that have the bin already.
    IntStream standbys(int bin) {
        return bins.get(bin).standbys().stream()
                .mapToInt(Integer::intValue)
                .filter(host -> hosts.get(host).accepts());
    }

    boolean fits(int bin, int to) {
        return disks.fits(bins.get(bin).bytes(), hostOf[bin], to);
    }

    /// The share of a host's time that its bins would take with one more. That of a host which lags is all taken.
    double busyWith(int bin, int to) {
        Host host = hosts.get(to);
        return host.overloaded() ? 1 : (cpu[to] + bins.get(bin).cpu()) / host.speed();
    }

    /// The share of a taker's time that a fair share of the bins takes.
    double fairBusy() {
        return Arrays.stream(cpu).sum()
                / Arrays.stream(takers)
                        .mapToDouble(host -> hosts.get(host).speed())
                        .sum();
    }

    /// The takers that have bins of a lane.
    List<Integer> owners(int lane) {
        return Arrays.stream(takers)
                .filter(host -> readers.reads(host, lane))
                .boxed()
                .toList();
    }

    void move(int bin, int to) {
        cpu[hostOf[bin]] -= bins.get(bin).cpu();
        cpu[to] += bins.get(bin).cpu();
        disks.move(bins.get(bin).bytes(), hostOf[bin], to);
        scales.move(bin, hostOf[bin], to);
        readers.move(bin, hostOf[bin], to);
        hostOf[bin] = to;
    }

    /// Lower is better. Hosts with room come before all others.
    static double rank(double level, boolean sharesLane) {
        return level >= 1 ? level + NEW_LANE : sharesLane ? level : level + NEW_LANE;
    }

    /// The takers with the lowest ranks, best first.
    int[] ranked(IntToDoubleFunction rank, int count) {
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

    Result result() {
        long homeless = IntStream.range(0, bins.size())
                .filter(bin -> mustMove(bin) && hostOf[bin] == bins.get(bin).host())
                .count();
        return new Result(Steps.between(hosts, bins, hostOf), Steps.loads(hosts, bins, hostOf), (int) homeless);
    }
}
