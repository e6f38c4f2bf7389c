package dev.tidewater.core.coordinator.frontier;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Windows;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.message.WorkerMessage.Frontiers;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AggregatorTest {
    private static final BinSet ALL = BinSet.range(0, 4);
    private static final LaneId FIRST = new LaneId(0, 0);
    private static final LaneId SECOND = new LaneId(0, 1);

    /// Only the first has timers.
    private record TwoExchanges(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            Codec<String> text = Codecs.strings();
            flow.source("in", text, text)
                    .keyBy("x1", value -> value, text, text)
                    .window("count", Windows.tumbling(Duration.ofMillis(50)), Aggregate.count())
                    .map(String::valueOf)
                    .keyBy("x2", value -> value, text, text)
                    .sink("out", text);
        }
    }

    private final Fixtures.HandClock clock = new Fixtures.HandClock();
    private final MemoryLog.Topics topics = new MemoryLog.Topics();
    private final Layout layout = new Layout(
            Flow.graphOf(new TwoExchanges("job"), Map.of()),
            Fixtures.layout(2, 8, 2).spec());
    private final ExchangeBoard board = new ExchangeBoard();
    private final MemoryLog log = new MemoryLog(topics, 1, clock);
    private final Aggregator aggregator = new Aggregator(layout, board, log, clock);

    @Test
    void saysNothingUntilEveryBinIsCoveredAndThenTheMinimum() {
        report(FIRST, ALL, 50);
        report(SECOND, BinSet.of(0, 1), 70);
        report(SECOND, BinSet.of(2), 40);
        run(2_000);
        assertThat(records(new LaneId(1, 0))).isEmpty();

        report(SECOND, BinSet.of(3), 60);
        run(1);
        assertThat(records(new LaneId(1, 0))).containsExactly(new Control.Frontier(40));
        assertThat(records(new LaneId(1, 1))).containsExactly(new Control.Frontier(40));
    }

    @Test
    void anEvictedWritersReportsCountOnlyAsFarAsTheyHaveBeenAppended() {
        report(1, FIRST, ALL, 90);
        report(2, SECOND, ALL, 20);
        run(2_000);
        board.reporters.setEvicted(FIRST, Set.of(1L));
        run(1);
        report(1, FIRST, ALL, 95);
        report(2, SECOND, ALL, 80);
        run(2_000);
        assertThat(records(new LaneId(1, 0))).containsExactly(new Control.Frontier(20));

        report(3, FIRST, ALL, 50);
        run(2_000);
        assertThat(records(new LaneId(1, 0))).endsWith(new Control.Frontier(50));
    }

    @Test
    void aFrontierThatStandsAtAWantedTimeMakesItsTimersDueOnceIfThatIsAllowed() {
        board.limitFrontiers(Map.of(new LaneId(1, 1), 50L));
        report(FIRST, ALL, 50);
        report(SECOND, ALL, 60);
        want(1, 50);
        run(200);
        assertThat(records(new LaneId(1, 0))).containsExactly(new Control.Frontier(50));

        board.allowHurriedTimers(true);
        run(2_500);
        assertThat(records(new LaneId(1, 0))).containsExactly(new Control.Frontier(50), new Control.TimersDue(50, 0));
        assertThat(records(new LaneId(1, 1))).containsExactly(new Control.Frontier(50));
    }

    /// Late windows stop the frontier many times a second. A closing that follows one must not go without.
    @Test
    void timersAreDueAtOnceHoweverLatelyOthersWere() {
        board.allowHurriedTimers(true);
        for (long timeMs : new long[] {50, 52}) {
            report(FIRST, ALL, timeMs);
            report(SECOND, ALL, 60);
            want(1, timeMs);
            run(2);
            assertThat(records(new LaneId(1, 0))).endsWith(new Control.TimersDue(timeMs, 0));
        }
    }

    @Test
    void aNewTermStartsWithNoReports() {
        report(1, FIRST, ALL, 90);
        board.reporters.beginTerm(7);
        board.reporters.setEvicted(SECOND, Set.of());
        report(1, FIRST, ALL, 95);
        report(2, SECOND, ALL, 80);
        run(2_000);
        assertThat(records(new LaneId(1, 0))).containsExactly(new Control.TermFrontier(0, 7));

        board.reporters.setEvicted(FIRST, Set.of(1L));
        run(1);
        report(3, FIRST, ALL, 50);
        run(2_000);
        assertThat(records(new LaneId(1, 0))).endsWith(new Control.TermFrontier(50, 7));
    }

    @Test
    void itsFenceWaitsForTheFrontiersThatAreOnTheirWay() {
        log.cutOff();
        report(1, FIRST, ALL, 90);
        report(2, SECOND, ALL, 20);
        run(2_000);
        board.reporters.setEvicted(FIRST, Set.of(1L));
        run(10);
        assertThat(board.reporters.isOutdated(FIRST)).isTrue();

        log.heal();
        run(1);
        assertThat(board.reporters.isOutdated(FIRST)).isFalse();
    }

    @Test
    void aLaneThatAwaitsAnUpgradeStopsAtItsTimeAndThenCatchesUp() {
        board.limitFrontiers(Map.of(new LaneId(1, 0), 30L));
        report(FIRST, ALL, 50);
        report(SECOND, ALL, 50);
        run(2_000);
        assertThat(records(new LaneId(1, 0))).containsExactly(new Control.Frontier(30));
        assertThat(records(new LaneId(1, 1))).containsExactly(new Control.Frontier(50));

        board.limitFrontiers(Map.of());
        run(1);
        assertThat(records(new LaneId(1, 0))).endsWith(new Control.Frontier(50));
    }

    @Test
    void coverageEqualsTheMinimumOverBinsOfTheirHighestReports() {
        Random random = new Random(1);
        Coverage coverage = new Coverage(12);
        long[] highest = new long[12];
        for (int i = 0; i < 5_000; i++) {
            BinSet bins = BinSet.of(random.ints(random.nextInt(6), 0, 12));
            long timeMs = i + random.nextLong(40);
            coverage.report(bins, timeMs);
            bins.stream().forEach(bin -> highest[bin] = Math.max(highest[bin], timeMs));
            if (random.nextBoolean()) {
                coverage.update();
                assertThat(coverage.frontierMs())
                        .isEqualTo(Arrays.stream(highest).min().orElseThrow());
            }
        }
    }

    @Test
    void appendsOnceASecondUnlessWanted() {
        for (int timeMs = 1; timeMs <= 2_500; timeMs++) {
            report(FIRST, ALL, timeMs);
            report(SECOND, ALL, timeMs);
            run(1);
        }
        assertThat(records(new LaneId(1, 0))).hasSize(3);

        want(1, 2_499);
        run(1);
        assertThat(records(new LaneId(1, 0)).getLast()).isEqualTo(new Control.Frontier(2_500));
    }

    @Test
    void ticksOnlyTheLanesThatHoldUpADueWantThroughAnyDepth() {
        long dueMs = clock.wallMs() + 500;
        report(FIRST, ALL, clock.wallMs());
        want(2, dueMs);
        run(500);
        assertThat(records(FIRST)).isEmpty();

        report(SECOND, ALL, dueMs + 1);
        run(5);
        assertThat(records(FIRST)).containsExactly(new Control.Tick());
        assertThat(records(SECOND)).isEmpty();

        report(FIRST, ALL, dueMs + 2);
        run(1);
        assertThat(records(new LaneId(1, 0))).endsWith(new Control.Frontier(dueMs + 1));
        run(5_000);
        assertThat(records(FIRST)).hasSize(1);
    }

    @Test
    void aLaneThatOneWriterHasSeenPassAWantIsTickedOnlyOnceItIsStuck() {
        long dueMs = clock.wallMs();
        report(FIRST, ALL, dueMs + 1);
        report(SECOND, ALL, dueMs - 1);
        report(SECOND, BinSet.of(0, 1), dueMs + 1);
        want(1, dueMs);
        run(100);
        assertThat(records(SECOND)).isEmpty();

        run(200);
        assertThat(records(SECOND)).isNotEmpty();
    }

    @Test
    void ticksThatDoNotHelpSlowDownAndTheWaitIsExplained() {
        long dueMs = clock.wallMs();
        report(FIRST, ALL, dueMs + 1);
        report(SECOND, BinSet.of(0, 1), dueMs + 1);
        for (int second = 0; second < 10; second++) {
            want(1, dueMs);
            run(1_000);
        }
        run(1);
        assertThat(records(SECOND)).hasSizeBetween(10, 20);
        assertThat(board.notice().waits())
                .extracting(ExchangeBoard.Wait::text)
                .contains("job.exchange.x1 has waited 10 s for bins 2-3 of lane 0/1 to report their output");
    }

    @Test
    void aWantIsDueByTheBrokersClock() {
        log.clockOffsetMs = 600_000;
        long dueMs = clock.wallMs() + 600_000;
        report(FIRST, ALL, dueMs - 1_000);
        report(SECOND, ALL, dueMs + 1);
        want(1, dueMs);
        run(500);
        assertThat(records(FIRST)).contains(new Control.Tick());
    }

    private void report(LaneId lane, BinSet bins, long timeMs) {
        report(1, lane, bins, timeMs);
    }

    private void report(long writer, LaneId lane, BinSet bins, long timeMs) {
        aggregator.onReport(
                new Frontiers(List.of(new WorkerMessage.Frontier(1, lane, bins, timeMs)), List.of(), writer));
    }

    private void want(int exchange, long timeMs) {
        aggregator.onReport(new Frontiers(List.of(), List.of(new WorkerMessage.Want(exchange, timeMs)), 1L));
    }

    private void run(int durationMs) {
        for (int i = 0; i < durationMs; i++) {
            aggregator.doWork();
            clock.elapsedMs++;
        }
    }

    private List<Control> records(LaneId lane) {
        return topics.of(layout.stage(lane.stage()).partition(lane.index())).stream()
                .map(record -> Control.read(record.value(), new Signer(layout.spec()), lane))
                .toList();
    }
}
