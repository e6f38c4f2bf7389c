package dev.tidewater.core.plan;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.BinLoad.Freedom;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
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
            runSparse(seed);
        }
    }

    /// A tenth is added to 100 writers whose bins have a few of 100,000 vehicles each, or none. Loads are counts of
    /// three seconds' events, and the writers' files are merged to different degrees.
    private static void runSparse(int seed) {
        Random random = new Random(seed);
        int[] vehicles = new int[BINS];
        int[] events = new int[BINS];
        double[] bloat = DoubleStream.generate(() -> Math.exp(0.3 * random.nextGaussian()))
                .limit(100)
                .toArray();
        int[] binOf = random.ints(100_000, 0, BINS).toArray();
        Arrays.stream(binOf).forEach(bin -> vehicles[bin]++);
        random.doubles(60_000).forEach(uniform -> events[binOf[(int) (uniform * uniform * binOf.length)]]++);
        plan(
                "10 new, sparse bins",
                110,
                IntStream.range(0, BINS)
                        .mapToObj(bin -> binLoad(bin, bin * 100 / BINS, events[bin] * 1e-3, (long)
                                (vehicles[bin] * 1e4 * bloat[bin * 100 / BINS])))
                        .toList());
    }

    private static BinLoad binLoad(int bin, int host, double cpu, long bytes) {
        return new BinLoad(
                new LaneId(0, bin / BINS_PER_LANE), bin % BINS_PER_LANE, host, cpu, bytes, Freedom.FREE, List.of());
    }

    private static void run(String name, int owners, int hotBins, int seed) {
        Random random = new Random(seed);
        plan(
                name,
                HOSTS,
                IntStream.range(0, BINS)
                        .mapToObj(bin -> binLoad(
                                bin,
                                bin * owners / BINS,
                                Math.exp(random.nextGaussian()) * (bin < hotBins ? 4e-3 : 1e-3),
                                (long) (Math.exp(random.nextGaussian()) * 3e7)))
                        .toList());
    }

    private static void plan(String name, int writers, List<BinLoad> bins) {
        List<Host> hosts = IntStream.range(0, writers)
                .mapToObj(host -> new Host(new Slot("w", host), 1, true, Host.UNKNOWN_DISK))
                .toList();
        long startNs = System.nanoTime();
        List<Step> steps = new Planner(hosts, bins).rebalance().steps();
        long elapsedMs = (System.nanoTime() - startNs) / 1_000_000;

        int[] hostOf = bins.stream().mapToInt(BinLoad::host).toArray();
        steps.forEach(step -> step.bins().stream()
                .forEach(bin -> hostOf[step.lane().index() * BINS_PER_LANE + bin] =
                        step.to().thread()));
        double[] cpu = new double[writers];
        IntStream.range(0, BINS)
                .forEach(bin -> cpu[hostOf[bin]] += bins.get(bin).cpu());
        long readers = IntStream.range(0, BINS)
                .map(bin -> bin / BINS_PER_LANE * HOSTS + hostOf[bin])
                .distinct()
                .count();
        System.out.printf(
                "%-18s %4d ms, %5d steps, %4.1f%% of bins, %4.1f%% of bytes, busiest %.2fx the mean, %.1f writers a lane%n",
                name,
                elapsedMs,
                steps.size(),
                100.0 * steps.stream().mapToInt(step -> step.bins().size()).sum() / BINS,
                100.0
                        * steps.stream().mapToLong(Step::bytes).sum()
                        / bins.stream().mapToLong(BinLoad::bytes).sum(),
                Arrays.stream(cpu).max().orElseThrow()
                        / Arrays.stream(cpu).average().orElseThrow(),
                (double) readers * BINS_PER_LANE / BINS);
    }
}
