package dev.tidewater.core.coordinator.frontier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.Hedging;
import dev.tidewater.core.message.Relayed;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// What an [Aggregator] makes of the records that ride with one writer's reports.
class RelayedRecordsTest {
    private static final LaneId FROM = new LaneId(0, 0);
    private static final LaneId TO = new LaneId(1, 0);
    private static final long WRITER = 7;

    private final Fixtures.HandClock clock = new Fixtures.HandClock();
    private final MemoryLog.Topics topics = new MemoryLog.Topics();
    private final Layout layout = Fixtures.layout(1, 4, 1);
    private final ExchangeBoard board = new ExchangeBoard();
    private final MemoryLog log = new MemoryLog(topics, 1, clock);
    private final Aggregator aggregator = new Aggregator(layout, board, log, clock);

    @BeforeEach
    void lead() {
        beginTerm(1);
    }

    @Test
    void theyWaitForTheNextFrontierAndComeBeforeIt() {
        report(0, 0, 0, "a");
        run();
        assertThat(lane()).containsExactly("0 in term 1");

        report(50, 1, 0, "b");
        run();
        assertThat(lane()).containsExactly("0 in term 1", "a", "b", "50 in term 1");
    }

    @Test
    void afterALostReportFrontiersCountOnceItsRecordsAreAcknowledged() {
        report(0, 0, 0, "a");
        report(50, 2, 0, "c");
        report(60, 3, 1);
        run();
        assertThat(lane()).containsExactly("0 in term 1");

        report(70, 3, 2);
        run();
        assertThat(lane()).containsExactly("0 in term 1", "a", "c", "70 in term 1");
    }

    @Test
    void aStandbysSpanCountsOnlyIfAllBeforeItIsKnown() {
        report(30, 0, 0);
        run();
        hedge(40, 60, null);
        run();
        assertThat(lane()).containsExactly("0 in term 1", "30 in term 1");

        hedge(30, 70, null);
        run();
        assertThat(lane()).containsExactly("0 in term 1", "30 in term 1", "70 in term 1");
    }

    @Test
    void norAfterALostReportWithItsRecords() {
        hedge(0, 60, new Relayed(1, 0, List.of()));
        run();
        assertThat(lane()).containsExactly("0 in term 1");

        hedge(0, 70, new Relayed(1, 1, List.of()));
        run();
        assertThat(lane()).containsExactly("0 in term 1", "70 in term 1");
    }

    private void hedge(long fromMs, long beforeMs, @Nullable Relayed relayed) {
        Hedging hedging = new Hedging(
                List.of(), List.of(new Hedging.Span(fromMs, frontierAt(beforeMs).getFirst())));
        aggregator.onReport(
                new WorkerMessage.Frontiers(List.of(), List.of(), WRITER + 1, List.of(), List.of(), relayed, hedging));
    }

    @Test
    void thoseOfAnEarlierTermAreDroppedAndCountAsLost() {
        report(0, 0, 0, "a");
        beginTerm(3);
        report(50, 1, 0);
        run();
        report(60, 1, 1);
        run();
        assertThat(lane()).containsExactly("0 in term 1", "0 in term 3", "60 in term 3");
    }

    @Test
    void anEvictedWritersAreInTheLaneBeforeItIsForgottenAndNoneFollows() {
        report(0, 0, 0, "a");
        log.cutOff();
        board.reporters.setEvicted(FROM, Set.of(WRITER));
        run();
        assertThat(board.reporters.isOutdated(FROM)).isTrue();

        log.heal();
        run();
        assertThat(board.reporters.isOutdated(FROM)).isFalse();
        report(50, 1, 0, "late");
        aggregator.onReport(new WorkerMessage.Frontiers(frontierAt(60), List.of(), WRITER + 1));
        run();
        assertThat(lane()).containsExactly("0 in term 1", "a", "60 in term 1");
    }

    private void beginTerm(long term) {
        board.reporters.beginTerm(term);
        board.reporters.setEvicted(FROM, Set.of());
        run();
    }

    private static List<WorkerMessage.Frontier> frontierAt(long timeMs) {
        return List.of(new WorkerMessage.Frontier(TO.stage(), FROM, BinSet.range(0, 4), timeMs));
    }

    private void report(long timeMs, long first, long acknowledged, String... keys) {
        List<Relayed.Copy> records = Stream.of(keys)
                .map(key -> new Relayed.Copy(FROM, TO, 0, Slice.of(key.getBytes(UTF_8)), new Slice(), new Slice()))
                .toList();
        aggregator.onReport(new WorkerMessage.Frontiers(
                frontierAt(timeMs),
                List.of(),
                WRITER,
                List.of(),
                List.of(),
                new Relayed(first, acknowledged, records),
                null));
    }

    private void run() {
        for (int i = 0; i < 1_100; i++) {
            aggregator.doWork();
            clock.elapsedMs++;
        }
    }

    private List<String> lane() {
        return topics.of(layout.stage(TO.stage()).partition(TO.index())).stream()
                .map(record -> record.key().isNull()
                                && Control.read(record.value(), new Signer(layout.spec()), TO)
                                        instanceof Control.TermFrontier(long timeMs, long term)
                        ? timeMs + " in term " + term
                        : new String(record.key().toArray(), UTF_8))
                .toList();
    }
}
