package dev.tidewater.core.worker.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.worker.schedule.Scheduler.Mode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The clock moves only in tasks, which never run out of work.
class SchedulerTest implements Clock {
    private static final long US = 1_000;
    private static final long MS = 1_000_000;

    private final List<String> turns = new ArrayList<>();
    private final Map<String, Long> spentNs = new HashMap<>();
    private long nowNs;
    private long stalledMs;
    private final Scheduler scheduler = new Scheduler(this, () -> stalledMs, 512, 4096);

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMs() {
        return 0;
    }

    @Test
    void eventsGoFirstAndTheNextShareTakesTheWholeSlice() {
        cycle(Mode.FRESH, () -> {
            submit(Share.FOLLOWERS, "follower", 100 * US);
            submit(Share.TIMERS, "a", 250 * US);
            submit(Share.TIMERS, "b", 250 * US);
            scheduler.submit(Share.LATER_STAGES, _ -> false);
            submit(Share.EVENTS, "events", 3 * MS);
        });

        assertThat(turns).containsExactly("events", "b", "a", "b", "a");
    }

    @Test
    void aFollowerAloneKeepsEventsWaitingForAQuarterOfThat() {
        cycle(Mode.FRESH, () -> submit(Share.FOLLOWERS, "follower", US));

        assertThat(nowNs).isEqualTo(250 * US);
    }

    @Test
    void aStandbyKeepsThemWaitingForAFifthEvenBesideAnIdleCore() {
        scheduler.setCoreToSpare(true);
        for (int cycles = 0; cycles < 1_000; cycles++) {
            long beforeNs = nowNs;
            cycle(Mode.FRESH, () -> submit(Share.STANDBYS, "standby", 50 * US));
            assertThat(nowNs - beforeNs).isEqualTo(200 * US);
        }
    }

    @Test
    void moreTasksThanFitInASliceShareItsTenthEvenlyAmongIdleOnes() {
        List<String> names = List.of("a", "b", "c", "d", "e", "f", "g", "h");
        for (int cycles = 0; cycles < 800; cycles++) {
            cycle(Mode.FRESH, () -> {
                submit(Share.EVENTS, "events", 3 * MS);
                scheduler.submit(Share.EVENTS, _ -> {
                    scheduler.onEventsWaiting();
                    return true;
                });
                for (String name : names) {
                    scheduler.submit(Share.TIMERS, _ -> false);
                    submit(Share.TIMERS, name, 128 * US);
                }
            });
        }

        names.forEach(name -> assertThat(partOf(name)).as(name).isCloseTo(0.1 / 8, within(0.0001)));
    }

    @Test
    void costlyItemsEndATurnWithItsSlice() {
        Quantum quantum = scheduler.quantum();
        cycle(
                Mode.FRESH,
                () -> scheduler.submit(Share.REPLAYS, items -> {
                    for (quantum.grant(items); quantum.remains(); quantum.spend(1)) {
                        nowNs += 250 * US;
                    }
                    return true;
                }));

        assertThat(nowNs).isEqualTo(MS);
    }

    @Test
    void aSliceEndsUnderAClockThatStandsStill() {
        cycle(Mode.FRESH, () -> submit(Share.TIMERS, "timers", 0));

        assertThat(turns).hasSize(16);
    }

    @Test
    void whileEventsWaitEachOtherShareGetsATenth() {
        while (nowNs < 5_000 * MS) {
            cycle(Mode.FRESH, () -> {
                submit(Share.EVENTS, "events", 3 * MS);
                scheduler.submit(Share.EVENTS, _ -> {
                    scheduler.onEventsWaiting();
                    return true;
                });
                submit(Share.TIMERS, "a", 128 * US);
                submit(Share.TIMERS, "b", 128 * US);
                submit(Share.FOLLOWERS, "follower", 7 * MS);
                submit(Share.STANDBYS, "standby", 50 * US);
            });
        }

        Map.of("events", 0.7, "a", 0.05, "b", 0.05, "follower", 0.1, "standby", 0.1)
                .forEach((name, part) -> assertThat(partOf(name)).as(name).isCloseTo(part, within(0.01)));
    }

    /// The move that a follower catches up for may be what ends the need to hedge.
    @ParameterizedTest
    @CsvSource({"true, 0.1", "false, 1"})
    void hedgesGetOnlyATenthBesideAFollower(boolean hasFollower, double expected) {
        while (nowNs < 1_000 * MS) {
            cycle(Mode.FRESH, () -> {
                submit(Share.HEDGES, "hedge", 50 * US);
                if (hasFollower) {
                    submit(Share.FOLLOWERS, "follower", 50 * US);
                }
            });
        }

        assertThat(partOf("hedge")).isCloseTo(expected, within(0.01));
    }

    @Test
    void withNoFreshEventsEachTaskGetsOneFullTurn() {
        List<Integer> granted = new ArrayList<>();
        cycle(Mode.EVEN, () -> {
            scheduler.submit(Share.REPLAYS, granted::add);
            scheduler.submit(Share.REPLAYS, granted::add);
            scheduler.submit(Share.FOLLOWERS, granted::add);
        });

        assertThat(granted).containsExactly(512, 512, 512);
    }

    @ParameterizedTest
    @CsvSource({"BACKLOG, 1, 24", "BACKLOG, 10, 5", "FRESH, 1, 1", "EVEN, 1, 1"})
    void onlyABacklogHasManyRoundsAndTheyEndInTime(Mode mode, long turnMs, int rounds) {
        cycle(mode, () -> submit(Share.EVENTS, "events", turnMs * MS));

        assertThat(turns).hasSize(rounds);
    }

    @ParameterizedTest
    @CsvSource({
        "0, false, 0.667",
        "0.3, false, 0.367",
        "0.6, false, 0.067",
        "0.8, false, 0.089",
        "2, false, 0.1",
        "0, true, 1",
        "0.5, true, 0.5",
        "0.8, true, 0.2"
    })
    void standbysFillTwoThirdsOfTheThreadOrAllOfItBesideAnIdleCore(double own, boolean hasCore, double expected) {
        scheduler.setCoreToSpare(hasCore);
        while (nowNs < 2_000 * MS) {
            boolean worked = cycle(Mode.FRESH, () -> {
                if (partOf("events") < own) {
                    submit(Share.EVENTS, "events", MS);
                }
                submit(Share.STANDBYS, "standby", 50 * US);
            });
            assertThat(worked || scheduler.isHoldingBack()).isTrue();
        }

        assertThat(partOf("standby")).isCloseTo(expected, within(0.01));
    }

    @Test
    void slowTasksHaveACycleEachAndNoneStarves() {
        while (turns.size() < 200) {
            int before = turns.size();
            cycle(Mode.FRESH, () -> {
                submit(Share.EVENTS, "a", 60 * MS);
                submit(Share.EVENTS, "b", 60 * MS);
                submit(Share.TIMERS, "timers", 60 * MS);
                submit(Share.STANDBYS, "standby", 60 * MS);
            });
            assertThat(turns.size() - before).isLessThan(2);
        }

        assertThat(List.of("a", "b", "timers")).allMatch(name -> Collections.frequency(turns, name) > 40);
        assertThat(Collections.frequency(turns, "standby")).isBetween(10, 25);
    }

    @ParameterizedTest
    @CsvSource({"0, 50", "100, 200", "9999, 500"})
    void afterALongCycleOnlyLoadsGoOnUntilTheLogHasAnswered(long stalled, long restMs) {
        stalledMs = stalled;
        while (Collections.frequency(turns, "slow") < 2) {
            cycle(Mode.FRESH, () -> {
                submit(Share.EVENTS, "slow", 500 * MS);
                submit(Share.LOADS, "load", MS);
            });
        }

        assertThat(spentNs.get("load")).isBetween(restMs * MS, (restMs + 10) * MS);
    }

    private void submit(Share share, String name, long turnNs) {
        scheduler.submit(share, _ -> {
            nowNs += turnNs;
            spentNs.merge(name, turnNs, Long::sum);
            return turns.add(name);
        });
    }

    private boolean cycle(Mode mode, Runnable submitting) {
        scheduler.beginCycle(mode, nowNs);
        boolean worked;
        do {
            submitting.run();
            worked = scheduler.runRound();
        } while (scheduler.beginFurtherRound());
        worked = scheduler.endCycle(worked);
        nowNs += worked ? 0 : MS / 4;
        return worked;
    }

    private double partOf(String name) {
        return spentNs.getOrDefault(name, 0L) / (nowNs + 1.0);
    }
}
