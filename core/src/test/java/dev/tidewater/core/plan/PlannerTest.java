package dev.tidewater.core.plan;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.BinLoad.Freedom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
    private List<Host> hosts;
    private List<BinLoad> bins;

    @Test
    void newWorkerGetsItsShareWithNoTrafficAndNoState() {
        cluster(5, 4, 4, 1_000, _ -> 0, _ -> 0);
        assertThat(movedBins(rebalance())).isBetween(180, 200);
        assertThat(rebalance()).isEmpty();
    }

    @Test
    void withNoTrafficBytesAreEvenedOut() {
        cluster(4, 4, 4, 1_000, _ -> 0, bin -> bin < 250 ? 8L << 20 : 1L << 20);
        rebalance();
        assertThat(peakOverMean(BinLoad::bytes)).isLessThan(1.2);
    }

    @Test
    void hotSmallBinsMoveRatherThanColdLargeOnes() {
        cluster(4, 4, 4, 400, bin -> bin < 40 ? 0.02 : 0.001, bin -> bin < 40 ? 1L << 10 : 10L << 20);
        long bytes = rebalance().stream().mapToLong(Step::bytes).sum();
        assertThat(peakOverMean(BinLoad::cpu)).isLessThan(1.11);
        assertThat(bytes).isLessThan(bins.stream().mapToLong(BinLoad::bytes).sum() / 10);
    }

    @Test
    void tooHotBinIsGivenRoomAndNotChased() {
        cluster(5, 4, 4, 400, bin -> bin == 7 ? 0.9 : 0.002, _ -> 1L << 20);
        rebalance();
        assertThat(bins.get(7).host()).isZero();
        assertThat(bins.stream().filter(bin -> bin.host() == 0)).hasSizeLessThan(15);
        assertThat(rebalance()).isEmpty();
    }

    @Test
    void slowHostGetsLess() {
        cluster(4, 4, 4, 1_000, _ -> 0.001, _ -> 1L << 20);
        hosts.set(0, new Host(hosts.getFirst().slot(), 0.25, true, Host.UNKNOWN_DISK));
        rebalance();
        assertThat(bins.stream().filter(bin -> bin.host() == 0)).hasSizeBetween(70, 85);
    }

    @Test
    void smallDiskIsRelievedAndTheOthersShareTheRest() {
        cluster(4, 4, 4, 1_000, _ -> 0.001, _ -> 1L << 20);
        hosts.set(0, new Host(hosts.getFirst().slot(), 1, true, 150 << 20));
        rebalance();
        assertThat(bins.stream().filter(bin -> bin.host() == 0)).hasSizeBetween(85, 105);
        assertThat(peakOverMean(BinLoad::bytes)).isLessThan(1.1 * 4 / 3 * 0.91);
        assertThat(rebalance()).isEmpty();
    }

    @Test
    void noPlanFillsADiskPastItsLimit() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            int count = 2 + random.nextInt(12);
            cluster(count, 1 + random.nextInt(count), 4, 4 << random.nextInt(8), _ -> uneven(random) / 1e3, _ ->
                    (long) (uneven(random) * 1e6));
            double fairBytes = 1.6e6 * bins.size() / count;
            hosts.replaceAll(host -> new Host(host.slot(), 1, true, (long) (2 * fairBytes * uneven(random))));
            double[] before = sums(BinLoad::bytes);
            rebalance();
            double[] after = sums(BinLoad::bytes);
            for (int host = 0; host < count; host++) {
                assertThat(after[host])
                        .as("seed %d", seed)
                        .isLessThanOrEqualTo(
                                Math.max(before[host], hosts.get(host).diskBytes() * Disks.FILL));
            }
            assertThat(rebalance()).as("seed %d", seed).isEmpty();
        }
    }

    @Test
    void aStageOfVeryManyBinsMovesInLongRangesExceptWhereTheyAreBusy() {
        cluster(2, 1, 1, 120_000, bin -> bin < 512 ? 1e-3 : 0, _ -> 1L << 10);
        hosts.set(0, new Host(hosts.getFirst().slot(), 1, false, Host.UNKNOWN_DISK));
        bins.replaceAll(bin -> on(bin, 0, Freedom.MUST_MOVE));

        assertThat(new Planner(hosts, bins).evacuate().steps())
                .map(Step::bins)
                .startsWith(BinSet.range(0, 256), BinSet.range(256, 512), BinSet.range(512, 1_536))
                .hasSize(2 + Math.ceilDiv(120_000 - 512, 1_024));
    }

    @Test
    void evacuationMovesNothingElseAndKeepsStepsSmall() {
        cluster(4, 4, 1, 8_192, _ -> 0, bin -> bin == 3 ? 10L << 30 : 1L << 10);
        hosts.set(0, new Host(hosts.getFirst().slot(), 1, false, Host.UNKNOWN_DISK));
        bins.replaceAll(bin -> bin.host() == 0 ? on(bin, 0, Freedom.MUST_MOVE) : bin);
        List<Step> steps = new Planner(hosts, bins).evacuate().steps();

        assertThat(movedBins(steps)).isEqualTo(2_048);
        assertThat(steps)
                .allMatch(
                        step -> step.from().worker().equals("w0") && step.bins().size() <= Step.USUAL_BINS);
        assertThat(steps)
                .allMatch(step -> step.bytes() <= Step.MAX_BYTES || step.bins().equals(BinSet.of(3)));
    }

    @Test
    void aDrainToStandbysThatAreSpreadCopiesNothing() {
        cluster(4, 4, 4, 1_200, _ -> 0.001, _ -> 1L << 20);
        standBy(bin -> (bin / 300 + 1 + bin % 3) % 4);
        assertThat(copyBytes(drain(0))).isZero();
        assertThat(sums(_ -> 1)).containsExactly(0, 400, 400, 400);
    }

    @Test
    void aBusyStandbyTakesNoMoreThanItsShareOfADrainAndGoesFirst() {
        cluster(4, 4, 4, 1_200, _ -> 0.001, _ -> 1L << 20);
        standBy(bin -> (bin / 300 + 1) % 4);
        List<Step> steps = drain(0);
        assertThat(steps.getFirst().toStandby()).isTrue();
        assertThat(copyBytes(steps)).isBetween(155L << 20, 165L << 20);
        assertThat(sums(_ -> 1)[1]).isBetween(435.0, 440.0);
    }

    @Test
    void standbysWithTimeToSpareTakeAllOfADrainInALargeCluster() {
        assertThat(copyBytes(drainOneOfForty(0.0005, 3))).isZero();
        assertThat(sums(_ -> 1)).startsWith(0, 400, 400, 400, 300);
    }

    @Test
    void busyStandbysTakeAQuarterMoreThanTheirShareOnlyWhileThatLeavesThemTime() {
        drainOneOfForty(0.0015, 3);
        assertThat(Arrays.stream(sums(BinLoad::cpu)).max().orElseThrow()).isBetween(0.55, 0.61);
        assertThat(copyBytes(drainOneOfForty(0.002, 3))).isBetween(180L << 20, 190L << 20);
    }

    @Test
    void aLoneStandbyTakesAtMostHalfAsMuchAgainAsItsShare() {
        assertThat(copyBytes(drainOneOfForty(0.0005, 1))).isPositive();
        assertThat(sums(_ -> 1)[1]).isBetween(455.0, 462.0);
    }

    /// Each of four neighbours has 300 bins, for which so many of the others stand by.
    private List<Step> drainOneOfForty(double cpuOfBin, int standbys) {
        cluster(40, 40, 10, 12_000, _ -> cpuOfBin, _ -> 1L << 20);
        standBy(bin -> bin / 1_200 * 4 + (bin / 300 + 1 + bin % standbys) % 4);
        return drain(0);
    }

    @Test
    void aHotWorkerHandsBinsToTheirStandbys() {
        cluster(4, 4, 4, 1_200, _ -> 0.001, _ -> 1L << 20);
        hosts.set(0, new Host(hosts.getFirst().slot(), 0.25, true, Host.UNKNOWN_DISK, true));
        standBy(bin -> (bin / 300 + 1 + bin % 3) % 4);
        assertThat(copyBytes(rebalance())).isZero();
        assertThat(sums(_ -> 1)[0]).isBetween(85.0, 102.0);
        assertThat(rebalance()).isEmpty();
    }

    @Test
    void anOverloadedWorkerIsGivenNothingToEvenOutState() {
        cluster(3, 3, 3, 900, bin -> bin < 30 ? 0.05 : 0.0001, bin -> bin < 300 ? 1L << 10 : 1L << 20);
        hosts.set(0, new Host(hosts.getFirst().slot(), 1, true, Host.UNKNOWN_DISK, true));
        assertThat(rebalance())
                .isNotEmpty()
                .noneMatch(step -> step.to().worker().equals("w0"));
    }

    @Test
    void secondPlanIsEmptyForUnevenClustersOfAnyShape() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            int count = 2 + random.nextInt(20);
            cluster(count, 1 + random.nextInt(count), 4, 4 << random.nextInt(9), _ -> uneven(random) / 1e3, _ ->
                    (long) (uneven(random) * 1e6));
            rebalance();
            assertThat(rebalance()).as("seed %d", seed).isEmpty();
        }
    }

    /// The most includes what idle bins count as. A light cluster is left less even, for the sake of fewer readers.
    @ParameterizedTest
    @CsvSource({"400, 1.12", "1000, 1.27"})
    void fullSizeClusterIsEvenedOutWithFewWritersALane(int binsOfAThread, double mostLevel) {
        Random random = new Random(1);
        cluster(1_000, 900, 128, 131_072, _ -> uneven(random) / binsOfAThread, _ -> (long) (uneven(random) * 3e7));
        List<Step> steps = rebalance();

        assertThat(peakOverMean(BinLoad::cpu)).isLessThan(mostLevel);
        assertThat(movedBins(steps)).isLessThan(131_072 / 6);
        assertThat(bins.stream()
                        .map(bin -> List.of(bin.lane(), bin.host()))
                        .distinct()
                        .count())
                .isLessThan(128 * 16);
        assertThat(rebalance()).isEmpty();
    }

    /// With no standbys, so that all is copied. Four hosts share a lane, as in `experiments/many-machines`.
    @ParameterizedTest
    @CsvSource({"48, 0.2, 1.25, 1.05", "400, 0.2, 1.25, 1.05", "48, 0.5, 1.12, 1.5", "400, 0.5, 1.12, 1.5"})
    void drainingATenthAndGivingItBackLeavesEachHostFewLanes(int count, double busy, double mostLevel, double lanes) {
        unevenFleet(count, busy, new Random(1));
        double[] before = sums(BinLoad::cpu);
        for (int host = 2; host < count; host += 10) {
            drain(host);
        }
        assertThat(lanesPerHost().getAverage()).isLessThan(lanes + 0.1);
        assertThat(lanesPerHost().getMax()).isLessThanOrEqualTo(5);
        double[] after = sums(BinLoad::cpu);
        assertThat(IntStream.range(0, count).filter(host -> after[host] > before[host] + 1e-9))
                .allSatisfy(taker -> assertThat(after[taker]).isLessThan(Math.max(0.4, 1.25 * busy)));

        hosts.replaceAll(host -> new Host(host.slot(), 1, true, Host.UNKNOWN_DISK));
        rebalance();
        assertThat(peakOverMean(BinLoad::cpu)).isLessThan(mostLevel);
        assertThat(lanesPerHost().getAverage()).isLessThan(lanes);
        assertThat(lanesPerHost().getMax()).isLessThanOrEqualTo(5);
        assertThat(rebalance()).isEmpty();
    }

    @Test
    void aNewHostJoinsOneWideLaneAndAnEvenClusterIsLeftAlone() {
        cluster(48, 48, 12, 15_696, _ -> 0.0005, _ -> 1L << 20);
        assertThat(rebalance()).isEmpty();
        hosts.add(new Host(new Slot("w48", 0), 1, true, Host.UNKNOWN_DISK));
        assertThat(rebalance()).allMatch(step -> step.to().worker().equals("w48"));
        assertThat(lanesPerHost().getMax()).isOne();
        assertThat(sums(_ -> 1)[48]).isBetween(250.0, 270.0);
    }

    @Test
    void aHotLaneGetsMoreOwnersAndLosesThemWhenItCools() {
        cluster(48, 48, 12, 15_696, bin -> bin < 1_308 ? 0.0015 : 0.0005, _ -> 1L << 10);
        rebalance();
        assertThat(peakOverMean(BinLoad::cpu)).isLessThan(1.26);
        assertThat(lanesPerHost().getSum()).isBetween(52L, 64L);

        bins.replaceAll(bin ->
                new BinLoad(bin.lane(), bin.bin(), bin.host(), 0.0005, bin.bytes(), bin.freedom(), bin.standbys()));
        rebalance();
        assertThat(peakOverMean(BinLoad::cpu)).isLessThan(1.26);
        assertThat(lanesPerHost().getSum()).isLessThanOrEqualTo(50);
    }

    @Test
    void aRebalanceGathersBinsThatAreScatteredThoughEven() {
        cluster(48, 48, 12, 15_696, _ -> 0.0005, _ -> 1L << 20);
        bins.replaceAll(bin ->
                bin.bin() % 327 < 30 ? on(bin, (bin.host() + 4 * (1 + bin.bin() % 3)) % 48, Freedom.FREE) : bin);
        assertThat(lanesPerHost().getAverage()).isEqualTo(4);
        rebalance();
        assertThat(lanesPerHost().getMax()).isOne();
        assertThat(peakOverMean(BinLoad::cpu)).isLessThan(1.12);
    }

    /// Each host has 327 bins, which take about so much of its time.
    private void unevenFleet(int count, double busy, Random random) {
        double meanOfUneven = Math.exp(0.5);
        cluster(count, count, count / 4, 327 * count, _ -> busy * uneven(random) / meanOfUneven / 327, _ ->
                (long) (uneven(random) * 1e6));
    }

    private IntSummaryStatistics lanesPerHost() {
        return bins.stream().collect(groupingBy(BinLoad::host, mapping(BinLoad::lane, toSet()))).values().stream()
                .mapToInt(Set::size)
                .summaryStatistics();
    }

    private static double uneven(Random random) {
        return Math.exp(random.nextGaussian());
    }

    /// The first `owners` hosts have equal ranges of the bins.
    private void cluster(
            int count, int owners, int lanes, int total, IntToDoubleFunction cpu, IntToLongFunction bytes) {
        hosts = new ArrayList<>();
        IntStream.range(0, count)
                .forEach(host -> hosts.add(new Host(new Slot("w" + host, 0), 1, true, Host.UNKNOWN_DISK)));
        int perLane = total / lanes;
        bins = new ArrayList<>();
        for (int bin = 0; bin < total; bin++) {
            bins.add(new BinLoad(
                    new LaneId(0, bin / perLane),
                    bin % perLane,
                    bin * owners / total,
                    cpu.applyAsDouble(bin),
                    bytes.applyAsLong(bin),
                    Freedom.FREE,
                    List.of()));
        }
    }

    /// Plans, and carries the plan out.
    private List<Step> rebalance() {
        return carryOut(new Planner(hosts, bins).rebalance().steps());
    }

    private List<Step> carryOut(List<Step> steps) {
        int perLane = bins.getLast().bin() + 1;
        for (Step step : steps) {
            int to = Integer.parseInt(step.to().worker().substring(1));
            step.bins().stream()
                    .map(bin -> step.lane().index() * perLane + bin)
                    .forEach(bin -> bins.set(bin, on(bins.get(bin), to, Freedom.FREE)));
        }
        return steps;
    }

    private static BinLoad on(BinLoad bin, int host, Freedom freedom) {
        return new BinLoad(
                bin.lane(),
                bin.bin(),
                host,
                bin.cpu(),
                bin.bytes(),
                freedom,
                host == bin.host() ? bin.standbys() : List.of(bin.host()));
    }

    private void standBy(IntUnaryOperator hostByIndex) {
        for (int i = 0; i < bins.size(); i++) {
            BinLoad bin = bins.get(i);
            bins.set(
                    i,
                    new BinLoad(
                            bin.lane(),
                            bin.bin(),
                            bin.host(),
                            bin.cpu(),
                            bin.bytes(),
                            bin.freedom(),
                            List.of(hostByIndex.applyAsInt(i))));
        }
    }

    private List<Step> drain(int host) {
        hosts.set(host, new Host(hosts.get(host).slot(), 1, false, Host.UNKNOWN_DISK));
        bins.replaceAll(bin -> bin.host() == host ? on(bin, host, Freedom.MUST_MOVE) : bin);
        return carryOut(new Planner(hosts, bins).evacuate().steps());
    }

    private static long copyBytes(List<Step> steps) {
        return steps.stream().mapToLong(Step::copyBytes).sum();
    }

    private static int movedBins(List<Step> steps) {
        return steps.stream().mapToInt(step -> step.bins().size()).sum();
    }

    private double[] sums(ToDoubleFunction<BinLoad> measure) {
        double[] sums = new double[hosts.size()];
        bins.forEach(bin -> sums[bin.host()] += measure.applyAsDouble(bin));
        return sums;
    }

    private double peakOverMean(ToDoubleFunction<BinLoad> measure) {
        double[] sums = sums(measure);
        return Arrays.stream(sums).max().orElseThrow()
                / Arrays.stream(sums).average().orElseThrow();
    }
}
