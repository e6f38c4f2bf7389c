package dev.tidewater.core.plan;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Turns a new placement into steps, and into figures for an operator.
final class Steps {
    private record Route(LaneId lane, int from, int to, boolean toStandby) {}

    /// A step to a standby hands over a hundredth of its stage, so that the handoffs can be spaced out.
    private static final int HANDOFFS_PER_STAGE = 100;

    private static final int LEAST_HANDED_BINS = 4;
    /// Each takes some ten microseconds on either side, and the output of all of them waits for that.
    private static final int MOST_HANDED_BINS = 2 * Step.USUAL_BINS;

    private Steps() {}

    /// Steps with nothing to copy come first, and then those off the busiest hosts.
    ///
    /// @param hostOf where each bin is to be
    static List<Step> between(List<Host> hosts, List<BinLoad> bins, int[] hostOf) {
        double[] busy = new double[hosts.size()];
        Map<Route, List<BinLoad>> routes = new LinkedHashMap<>();
        for (int i = 0; i < hostOf.length; i++) {
            BinLoad bin = bins.get(i);
            busy[bin.host()] += bin.cpu() / hosts.get(bin.host()).speed();
            if (hostOf[i] != bin.host()) {
                Route route = new Route(
                        bin.lane(), bin.host(), hostOf[i], bin.standbys().contains(hostOf[i]));
                routes.computeIfAbsent(route, _ -> new ArrayList<>()).add(bin);
            }
        }
        Map<Integer, DoubleSummaryStatistics> stages = bins.stream()
                .collect(Collectors.groupingBy(bin -> bin.lane().stage(), Collectors.summarizingDouble(BinLoad::cpu)));
        return routes.keySet().stream()
                .sorted(Comparator.comparing((Route route) -> !route.toStandby())
                        .thenComparingDouble(route -> -busy[route.from()]))
                .flatMap(route -> split(
                        hosts,
                        route,
                        requireNonNull(routes.get(route)),
                        requireNonNull(stages.get(route.lane().stage())))
                        .stream())
                .toList();
    }

    /// @param stage of the CPU that all of the stage's bins take
    private static List<Step> split(List<Host> hosts, Route route, List<BinLoad> bins, DoubleSummaryStatistics stage) {
        int mostBins = Math.clamp(
                stage.getCount() / HANDOFFS_PER_STAGE,
                route.toStandby() ? LEAST_HANDED_BINS : Step.USUAL_BINS,
                route.toStandby() ? MOST_HANDED_BINS : Step.MAX_BINS);
        double mostCpu = stage.getSum() / HANDOFFS_PER_STAGE;
        List<Step> steps = new ArrayList<>();
        for (int first = 0; first < bins.size(); ) {
            int end = first + 1;
            long bytes = bins.get(first).bytes();
            double cpu = bins.get(first).cpu();
            while (end < bins.size()
                    && end - first < mostBins
                    && (end - first < Step.USUAL_BINS || cpu + bins.get(end).cpu() <= mostCpu)
                    && (route.toStandby() || bytes + bins.get(end).bytes() <= Step.MAX_BYTES)) {
                cpu += bins.get(end).cpu();
                bytes += bins.get(end++).bytes();
            }
            steps.add(new Step(
                    route.lane(),
                    BinSet.of(bins.subList(first, end).stream().mapToInt(BinLoad::bin)),
                    hosts.get(route.from()).slot(),
                    hosts.get(route.to()).slot(),
                    bytes,
                    route.toStandby()));
            first = end;
        }
        return steps;
    }

    /// For the workers whose load changes, by name.
    static List<Plan.LoadChange> loads(List<Host> hosts, List<BinLoad> bins, int[] hostOf) {
        SortedMap<String, Plan.Load> before =
                byWorker(hosts, bins, bins.stream().mapToInt(BinLoad::host).toArray());
        SortedMap<String, Plan.Load> after = byWorker(hosts, bins, hostOf);
        return before.entrySet().stream()
                .map(load ->
                        new Plan.LoadChange(load.getKey(), load.getValue(), requireNonNull(after.get(load.getKey()))))
                .filter(change -> !change.before().equals(change.after()))
                .toList();
    }

    private static SortedMap<String, Plan.Load> byWorker(List<Host> hosts, List<BinLoad> bins, int[] hostOf) {
        int[] counts = new int[hosts.size()];
        long[] bytes = new long[hosts.size()];
        double[] cpu = new double[hosts.size()];
        for (int i = 0; i < hostOf.length; i++) {
            counts[hostOf[i]]++;
            bytes[hostOf[i]] += bins.get(i).bytes();
            cpu[hostOf[i]] += bins.get(i).cpu();
        }
        SortedMap<String, Plan.Load> loads = new TreeMap<>();
        IntStream.range(0, hosts.size())
                .boxed()
                .collect(Collectors.groupingBy(host -> hosts.get(host).slot().worker()))
                .forEach((worker, threads) -> loads.put(
                        worker,
                        new Plan.Load(
                                threads.stream().mapToInt(host -> counts[host]).sum(),
                                threads.stream().mapToLong(host -> bytes[host]).sum(),
                                threads.stream()
                                                .mapToDouble(host -> cpu[host]
                                                        / hosts.get(host).speed())
                                                .sum()
                                        / threads.size())));
        return loads;
    }
}
