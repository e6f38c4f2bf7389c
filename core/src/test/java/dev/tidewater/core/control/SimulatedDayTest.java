package dev.tidewater.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.control.ModelFleet.Bin;
import dev.tidewater.core.control.ModelFleet.Machine;
import dev.tidewater.core.control.ModelFleet.Moved;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// 400 workers in 25 lanes. Six time zones wake in turn, which would take some workers past their capacity. Every two
/// minutes a worker's traffic triples for some minutes, and every five a machine turns slow.
///
/// `-Dday.hours=24` gives the day its true length, and `-Dday.seed` another one.
@Tag("slow")
class SimulatedDayTest {
    private static final int WORKERS = 400;
    private static final int DAY_SECONDS = Integer.getInteger("day.hours", 4) * 3_600;
    private static final long SEED = Long.getLong("day.seed", 1);
    private static final long HALF_HOUR_MS = 1_800_000;

    private final SplittableRandom random = new SplittableRandom(SEED);
    private final ModelFleet fleet = new ModelFleet(WORKERS, 16, 0.42, SEED);
    private final TreeMap<Integer, List<Runnable>> endings = new TreeMap<>();
    private final Set<Machine> everSlow = new HashSet<>();

    @Test
    void nobodyIsOverloadedForLongAndNoBinGoesBackUnlessItsNewOwnerIsOverloaded() {
        List<Integer> spells = new ArrayList<>();
        int[] lateSeconds = new int[WORKERS];
        for (int second = 0; second < DAY_SECONDS; second++) {
            disturb(second);
            fleet.run(1_000);
            for (int worker = 0; worker < WORKERS; worker++) {
                if (fleet.machines.get(worker).behindMs > ModelFleet.TARGET_MS) {
                    lateSeconds[worker]++;
                } else if (lateSeconds[worker] > 0) {
                    spells.add(lateSeconds[worker]);
                    lateSeconds[worker] = 0;
                }
            }
        }
        spells.sort(null);
        System.out.printf(
                "%d spells of lateness, of %d s at the median and %d s at most; %d moves, %d copies and %d returns%n",
                spells.size(),
                spells.get(spells.size() / 2),
                spells.getLast(),
                fleet.moves.size(),
                fleet.moves.stream().filter(Moved::isCopy).count(),
                returns().size());

        assertThat(spells.get(spells.size() / 2))
                .as("the usual spell of lateness, in s")
                .isLessThanOrEqualTo(2);
        // A copy takes 20 s, and the backlog as long again.
        assertThat(spells.getLast()).as("the longest").isLessThanOrEqualTo(60);
        assertThat(IntStream.of(lateSeconds).max().orElseThrow()).isLessThanOrEqualTo(60);
        assertThat(returns())
                .as("bins that went back, which only a new overload excuses")
                .allMatch(move -> move.demand() > 0.85)
                .hasSizeLessThan(fleet.moves.size() / 100);
        assertThat(fleet.remedies)
                .filteredOn(Remedy.Demote.class::isInstance)
                .extracting(remedy -> ((Remedy.Demote) remedy).worker())
                .isNotEmpty()
                .isSubsetOf(
                        everSlow.stream().map(machine -> machine.slot.worker()).toList());
    }

    /// The moves for load that undid another within half an hour.
    private List<Moved> returns() {
        Map<Bin, Moved> last = new HashMap<>();
        List<Moved> returns = new ArrayList<>();
        for (Moved move : fleet.moves) {
            Moved before = last.put(move.bin(), move);
            if (before != null
                    && before.isForLoad()
                    && move.isForLoad()
                    && move.to().equals(before.from())
                    && move.timeMs() - before.timeMs() < HALF_HOUR_MS) {
                returns.add(move);
            }
        }
        return returns;
    }

    private void disturb(int second) {
        for (int zone = 0; zone < ModelFleet.ZONES; zone++) {
            double phase = 2 * Math.PI * (second / (double) DAY_SECONDS - zone / (double) ModelFleet.ZONES);
            fleet.activity[zone] = 0.3 + 2.8 * Math.pow(Math.max(0, -Math.cos(phase)), 2);
        }
        endings.getOrDefault(second, List.of()).forEach(Runnable::run);
        Machine machine = fleet.machines.get(random.nextInt(WORKERS));
        if (second % 120 == 60) {
            List<Bin> bins = List.copyOf(machine.bins);
            bins.forEach(bin -> bin.scale(3));
            endAt(second + random.nextInt(30, 600), () -> bins.forEach(bin -> bin.scale(1 / 3.0)));
        } else if (second % 300 == 150 && machine.slowdown == 1) {
            everSlow.add(machine);
            machine.slowdown = new int[] {3, 10, 40}[random.nextInt(3)];
            machine.pauseMs = random.nextBoolean() ? 5 * (long) (machine.slowdown - 1) : 0;
            endAt(second + random.nextInt(10, 1_200), () -> {
                machine.slowdown = 1;
                machine.pauseMs = 0;
            });
        }
    }

    private void endAt(int second, Runnable ending) {
        endings.computeIfAbsent(second, _ -> new ArrayList<>()).add(ending);
    }

    /// A day is 48 minutes here. At each of four times, three whole lanes get three times their load for an hour. Their
    /// standbys are as hot as their owners, so the excess has to be copied.
    @Test
    void rushHoursThatWereLateOnTheFirstDayAreOnTimeOnTheSecond() {
        int hourSeconds = 120;
        ModelFleet learning = new ModelFleet(WORKERS, 16, 0.42, SEED, 24_000L * hourSeconds);
        int[] lateSeconds = new int[2];
        for (int hour = 0; hour < 48; hour++) {
            // Moves of the first day would do for the second too.
            learning.hasAutopilot = hour >= 24;
            int firstLane = hour % 6 == 3 ? hour % 24 : -3;
            List<Bin> rushing = learning.bins.stream()
                    .filter(bin -> Math.floorDiv(bin.number / (16 * ModelFleet.BINS_EACH) - firstLane, 3) == 0)
                    .toList();
            rushing.forEach(bin -> bin.scale(3));
            for (int second = 0; second < hourSeconds; second++) {
                learning.run(1_000);
                lateSeconds[hour / 24] += (int) learning.machines.stream()
                        .filter(machine -> machine.behindMs > ModelFleet.TARGET_MS)
                        .count();
            }
            rushing.forEach(bin -> bin.scale(1 / 3.0));
        }

        assertThat(lateSeconds[0]).isGreaterThan(10_000);
        assertThat(lateSeconds[1]).isZero();
        assertThat(learning.remedies).isNotEmpty().allMatch(Remedy.Prepare.class::isInstance);
        assertThat(learning.moves)
                .as("no bin goes back")
                .extracting(move -> List.of(move.bin(), Set.of(move.from(), move.to())))
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.03, 0.5, 0.75, 0.85, 1.2})
    void nothingMovesUnderEvenLoad(double load) {
        ModelFleet even = new ModelFleet(WORKERS, 16, load, SEED);
        even.run(300_000);
        assertThat(even.remedies).isEmpty();
    }
}
