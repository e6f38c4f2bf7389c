package dev.tidewater.tools.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.ledger.History.Span;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.plan.Step;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.tools.verify.Faultless;
import dev.tidewater.tools.verify.Ledgers;
import dev.tidewater.tools.verify.Logs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The logs here are faultless. Only what the clients saw is doctored, so only the check from outside can notice.
@Tag("slow")
class CheckerTest {
    private static final Faultless RUN = Faultless.run();
    private static final Partition INPUT = new Partition(FleetJob.TELEMETRY, 0);

    @TempDir
    Path dir;

    private Checker checker;

    @BeforeEach
    void start() {
        checker = new Checker(
                RUN.layout(), RUN.logs(), ref -> fail("the run has no " + ref), dir, Duration.ofMillis(200));
    }

    @Test
    void aFaithfulRecordKeepsEveryPromise() throws InterruptedException {
        checker.checkOwners(owners());
        checker.checkMoves(List.of(move(Step.State.COMPLETED), move(Step.State.ROLLED_BACK)));
        assertThat(brokenWith(INPUT, _ -> {})).isEmpty();
    }

    @Test
    void anAcknowledgedInputPastTheLogsEndIsLost() throws InterruptedException {
        assertThat(brokenWith(INPUT, seen -> seen.add(moved(seen.getLast(), 1_000, 0))))
                .containsExactly(Promise.SAVED);
    }

    @Test
    void anInputThatTheLogHasReplacedIsLost() throws InterruptedException {
        assertThat(brokenWith(
                        INPUT,
                        seen -> seen.set(
                                9,
                                moved(
                                        seen.get(10),
                                        seen.get(9).offset() - seen.get(10).offset(),
                                        0))))
                .containsExactly(Promise.SAVED);
    }

    @Test
    void anInputMustKeepItsTimestamp() throws InterruptedException {
        assertThat(brokenWith(INPUT, seen -> seen.set(9, moved(seen.get(9), 0, 1))))
                .containsExactly(Promise.SAVED);
    }

    @Test
    void anInputThatNobodySentIsNoticed() throws InterruptedException {
        assertThat(brokenWith(INPUT, seen -> seen.remove(9))).containsExactly(Promise.SAVED);
    }

    @Test
    void anInputWhoseSendFailedMayBeInTheLog() {
        try (Recording recording = record(INPUT, seen -> seen.remove(9))) {
            Recording.of(recording.doubtful(), INPUT).add(seen(INPUT).get(9));
            assertThat(InputCheck.run(INPUT, recording, RUN.logs())).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                FleetJob.SCORES,
                FleetJob.ALERTS,
                FleetJob.VEHICLE_WINDOWS,
                FleetJob.FLEET_WINDOWS,
                FleetJob.REJECTS
            })
    void anOutputThatAConsumerMissedOrGotTwiceIsNoticed(String sink) throws InterruptedException {
        Partition partition = Stream.of(new Partition(sink, 0), new Partition(sink, 1))
                .filter(each -> !seen(each).isEmpty())
                .findFirst()
                .orElseThrow();
        assertThat(brokenWith(partition, List::removeFirst)).containsExactly(Promise.LIVE);
        start();
        assertThat(brokenWith(partition, seen -> seen.addFirst(seen.getFirst())))
                .containsExactly(Promise.LIVE);
    }

    @Test
    void outputsThatAConsumerGotOutOfOrderAreNoticed() throws InterruptedException {
        assertThat(brokenWith(new Partition(FleetJob.SCORES, 1), seen -> Collections.reverse(seen.subList(0, 20))))
                .containsExactly(Promise.LIVE);
    }

    @Test
    void aHeaderFromAnEarlierOwnerIsNoticed() throws InterruptedException {
        Partition scores = new Partition(FleetJob.SCORES, 0);
        assertThat(brokenWith(scores, seen -> {
                    int last = seen.size() - 1;
                    while (position(seen.get(last))[3] != 2) {
                        last--;
                    }
                    byte[] position = position(seen.get(last)).clone();
                    position[3] = 1;
                    seen.get(last).headers().add(OutputPosition.HEADER, position);
                }))
                .containsExactly(Promise.ONE_OWNER);
    }

    @Test
    void aHistoryWithTwoOwnersOrNoneIsNoticed() {
        List<Span> doubled = owners();
        doubled.add(doubled.getLast());
        checker.checkOwners(doubled);
        assertThat(checker.broken()).containsOnlyKeys(Promise.ONE_OWNER);

        start();
        checker.checkOwners(
                owners().stream().filter(span -> span.toMs() == null).toList());
        assertThat(checker.broken()).containsOnlyKeys(Promise.ONE_OWNER);
    }

    @Test
    void aMoveThatNeverEndsIsNoticed() {
        checker.checkMoves(List.of(move(Step.State.PENDING)));
        assertThat(checker.broken()).containsOnlyKeys(Promise.MOVES_END);
    }

    private Set<Promise> brokenWith(Partition doctored, Consumer<List<ConsumerRecord<byte[], byte[]>>> edit)
            throws InterruptedException {
        try (Recording recording = record(doctored, edit)) {
            checker.checkRecords(recording);
            return checker.broken().keySet();
        }
    }

    private Recording record(Partition doctored, Consumer<List<ConsumerRecord<byte[], byte[]>>> edit) {
        Recording recording = Recording.in(dir, RUN.layout());
        for (Map<Partition, Tape> tapes : List.of(recording.acknowledged(), recording.received())) {
            tapes.forEach((partition, tape) -> {
                List<ConsumerRecord<byte[], byte[]>> seen = seen(partition);
                if (partition.equals(doctored)) {
                    edit.accept(seen);
                }
                seen.forEach(tape::add);
            });
        }
        return recording;
    }

    /// What a client would have seen of a partition.
    private static List<ConsumerRecord<byte[], byte[]>> seen(Partition partition) {
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        try (Logs.Cursor cursor = RUN.logs().open(partition, 0)) {
            while (records.addAll(cursor.poll(Duration.ZERO))) {}
        }
        records.removeIf(record -> Stream.of(Control.HEADER, Origin.HEADER)
                .anyMatch(name -> record.headers().lastHeader(name) != null));
        return records;
    }

    /// The header's first fields are its version, stage, bin and generation, here of one byte each.
    private static byte[] position(ConsumerRecord<byte[], byte[]> record) {
        return record.headers().lastHeader(OutputPosition.HEADER).value();
    }

    private static ConsumerRecord<byte[], byte[]> moved(ConsumerRecord<byte[], byte[]> record, long offsets, long ms) {
        return new ConsumerRecord<>(
                record.topic(),
                record.partition(),
                record.offset() + offsets,
                record.timestamp() + ms,
                record.timestampType(),
                0,
                0,
                record.key(),
                record.value(),
                new RecordHeaders(),
                Optional.empty());
    }

    private static List<Span> owners() {
        List<Span> spans = new ArrayList<>();
        Ledgers ledgers = new Ledgers(RUN.layout(), RUN.logs());
        RUN.layout().lanes().forEach(lane -> spans.addAll(ledgers.history(lane).tenures()));
        return spans;
    }

    private static MoveView move(Step.State state) {
        return new MoveView(
                1, 0, 0, 0, BinSet.of(1), "a", "b", 0, state, null, null, false, null, null, "its turn", true);
    }
}
