package dev.tidewater.core.plan;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.BinLoad.Freedom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/// Times the planner on 131,072 uneven bins in 128 lanes over 1,000 writers, and prints how good its plans are.
final class PlannerBenchmark {
    private static final int HOSTS = 1_000;
    private static final int BINS = 131_072;
    private static final int BINS_PER_LANE = 1_024;

    private PlannerBenchmark() {}

    static void main() {
        for (int seed = 11; seed <= 13; seed++) {
            run("100 new writers", 900, 0, seed);
            run("500 new writers", 500, 0, seed);
            run("a tenth 4x as hot", HOSTS, BINS / 10, seed);
        }
    }

    private static void run(String name, int owners, int hotBins, int seed) {
        Random random = new Random(seed);
        List<Host> hosts = IntStream.range(0, HOSTS)
                .mapToObj(host -> new Host(new Slot("w", host), 1, true))
                .toList();
        List<BinLoad> bins = new ArrayList<>();
        for (int bin = 0; bin < BINS; bin++) {
            bins.add(new BinLoad(
                    new LaneId(0, bin / BINS_PER_LANE),
                    bin % BINS_PER_LANE,
                    bin * owners / BINS,
                    Math.exp(random.nextGaussian()) * (bin < hotBins ? 4e-3 : 1e-3),
                    (long) (Math.exp(random.nextGaussian()) * 3e7),
                    Freedom.FREE));
        }
        long startNs = System.nanoTime();
        List<Step> steps = new Planner(hosts, bins).rebalance().steps();
        long elapsedMs = (System.nanoTime() - startNs) / 1_000_000;

        int[] hostOf = bins.stream().mapToInt(BinLoad::host).toArray();
        steps.forEach(step -> step.bins().stream()
                .forEach(bin -> hostOf[step.lane().index() * BINS_PER_LANE + bin] =
                        step.to().thread()));
        double[] cpu = new double[HOSTS];
        IntStream.range(0, BINS)
                .forEach(bin -> cpu[hostOf[bin]] += bins.get(bin).cpu());
        long readers = IntStream.range(0, BINS)
                .map(bin -> bin / BINS_PER_LANE * HOSTS + hostOf[bin])
                .distinct()
                .count();
        System.out.printf(
                "%-18s %4d ms, %5d steps, %4.1f%% of bytes, busiest %.2fx the mean, %.1f writers a lane%n",
                name,
                elapsedMs,
                steps.size(),
                100.0
                        * steps.stream().mapToLong(Step::bytes).sum()
                        / bins.stream().mapToLong(BinLoad::bytes).sum(),
                Arrays.stream(cpu).max().orElseThrow()
                        / Arrays.stream(cpu).average().orElseThrow(),
                (double) readers * BINS_PER_LANE / BINS);
    }
}
