package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Origin.Timing;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.ChangePlace;
import dev.tidewater.internal.graph.Envelope;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A job that echoes a bridged topic, which began with one partition and has gained another.
class BridgeCheckTest {
    private static final long COPIED_MS = 9_000_000;
    private static final LaneId HOME = new LaneId(0, 0);

    private final BridgedRun run = new BridgedRun(Formats.NEWEST);
    private final Layout layout = run.layout;
    private final MemoryLogs logs = run.logs;
    private final List<MemoryLogs.Entry> sink = logs.entries(new Partition("out", 0));

    private long laneMs;

    @TempDir
    Path scratch;

    @BeforeEach
    void passThree() {
        pass(0, 1_000);
        pass(1, 2_000);
        pass(0, 3_000);
    }

    @Test
    void outputsAtTheSourcesTimesPass() throws InterruptedException {
        assertThat(run.check(scratch).findings()).isEmpty();
    }

    @Test
    void soDoCopiesThatWaitForTheirOriginalsTimestampsOrComeTooLate() throws InterruptedException {
        pass(0, 5_000, 5_000, Timing.OWN_OR_ARRIVAL);
        passFrontier(6_000);
        pass(0, 4_000, 4_000, Timing.OWN_OR_ARRIVAL);
        assertThat(run.check(scratch).findings()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"5001, OWN_OR_ARRIVAL", "0, OWN_OR_ARRIVAL", "5000, ARRIVAL", "5000, OWN_OR_REJECTED"})
    void aCopyThatDepartsFromItsOriginalOrTheDeclarationFails(long copyMs, Timing timing) throws InterruptedException {
        passFrontier(4_000);
        pass(0, 5_000, copyMs, timing);
        passFrontier(6_000);
        assertThat(run.check(scratch).findings()).extracting(Finding::kind).containsExactly(Finding.Kind.MISTIMED);
    }

    @Test
    void soDoesOneThatHasAPlaceInsteadOfItsHeadersThoughItIsNoTablesChange() throws InterruptedException {
        byte[] place = new ChangePlace(0, 0, 2, 0).toEnvelope(4_000).toBytes();
        pass(0, 4_000, 4_000, null, new Header(Envelope.HEADER, Slice.of(place)));
        assertThat(run.check(scratch).findings()).extracting(Finding::kind).containsExactly(Finding.Kind.ALTERED);
    }

    @Test
    void soDoesOneThatIsLateWithinTheLateness() throws InterruptedException {
        passFrontier(COPIED_MS + 1_000);
        pass(0, COPIED_MS + 900, COPIED_MS + 900, Timing.OWN_OR_ARRIVAL);
        assertThat(run.check(scratch).findings()).extracting(Finding::kind).containsExactly(Finding.Kind.MISTIMED);
    }

    @ParameterizedTest
    @CsvSource({"4900", "99000000"})
    void aRecordFromABrokersWrongClockPassesAtTheTimeOfTheOneBeforeIt(long stampMs) throws InterruptedException {
        pass(0, 5_000, 5_000, Timing.OWN_OR_ARRIVAL);
        pass(0, stampMs, 5_000, Timing.OWN_OR_ARRIVAL);
        passFrontier(6_000);
        assertThat(run.check(scratch).findings()).isEmpty();
    }

    @Test
    void anOldCopyBehindTheFenceIsNoCopyAndGivesNoOutput() throws InterruptedException {
        new Control.FencingFrontier(0)
                .appendTo(logs.appender(layout.stage(0).partition(0), COPIED_MS), new Signer(layout.spec()), HOME);
        pass(0, 4_000);
        sink.removeLast();
        assertThat(run.check(scratch).findings()).singleElement().asString().contains("no copy came");
    }

    @Test
    void anOutputAtTheCopysTimeFails() throws InterruptedException {
        MemoryLogs.Entry last = sink.removeLast();
        emit(last.key(), COPIED_MS);
        assertThat(run.check(scratch).passed()).isFalse();
    }

    @Test
    void aCopyWhoseOriginalHasGonePasses() throws InterruptedException {
        logs.starts.put(new Partition("in", 0), 1L);
        assertThat(run.check(scratch).findings()).isEmpty();
    }

    @Test
    void aCopyOfAnAbortedRecordIsSurplus() throws InterruptedException {
        logs.aborted.put(new Partition("in", 0), 0L);
        assertThat(run.check(scratch).findings()).extracting(Finding::kind).containsExactly(Finding.Kind.SURPLUS);
    }

    @Test
    void aRecordOfTheAddedPartitionWithoutACopyIsLost() throws InterruptedException {
        logs.appender(new Partition("in", 1), 4_000).append(Slice.of(new byte[1]), Slice.of(new byte[1]));
        assertThat(run.check(scratch).findings()).extracting(Finding::kind).containsExactly(Finding.Kind.LOST);
    }

    @Test
    void anotherJobsForwardIsOwedNoCopy() throws InterruptedException {
        // Kafka's partitioner puts this key into the first of two partitions.
        Slice text = Slice.of("a".getBytes(UTF_8));
        ByteWriter origin = new ByteWriter();
        new Origin(new LaneId(0, 1), 0).write(origin, new Signer(layout.spec()), HOME, text, text);
        logs.appender(new Partition("in", 0), 4_000)
                .append(text, text, new Header(Origin.HEADER, new Slice().set(origin)));
        assertThat(run.check(scratch).findings()).isEmpty();
    }

    @Test
    void theFirstBytesOfARecordThatIsTooLargePassAsItsCopy() throws InterruptedException {
        copyOneThatIsTooLarge(new Slice());
        logs.entries(new Partition("job.rejects", 0))
                .add(new MemoryLogs.Entry(
                        COPIED_MS,
                        null,
                        new byte[1_000_000],
                        FinishedRun.header(new OutputPosition(0, 0, 1, 0, 4_000, 0))));
        assertThat(run.check(scratch).findings()).isEmpty();
    }

    @Test
    void butNotWithAKeyWhichWouldMakeThemAnEvent() throws InterruptedException {
        copyOneThatIsTooLarge(Slice.of(new byte[1]));
        assertThat(run.check(scratch).findings()).extracting(Finding::kind).contains(Finding.Kind.ALTERED);
    }

    private void copyOneThatIsTooLarge(Slice key) {
        Slice first = Slice.of(new byte[1_000_000]);
        ByteWriter origin = new ByteWriter();
        new Origin(new LaneId(1, 0), 2, 4_000).write(origin, new Signer(layout.spec()), HOME, key, first);
        logs.appender(new Partition("in", 0), 4_000).append(Slice.of(new byte[1]), Slice.of(new byte[5_000_000]));
        logs.appender(layout.stage(0).partition(0), COPIED_MS)
                .append(key, first, new Header(Origin.HEADER, new Slice().set(origin)));
    }

    private void pass(int partition, long timeMs) {
        pass(partition, timeMs, timeMs, null);
    }

    private void passFrontier(long timeMs) {
        new Control.Frontier(timeMs)
                .appendTo(logs.appender(layout.stage(0).partition(0), COPIED_MS), new Signer(layout.spec()), HOME);
        laneMs = timeMs;
    }

    private void pass(int partition, long stampMs, long timeMs, @Nullable Timing timing, Header... more) {
        Partition from = new Partition("in", partition);
        Slice text = Slice.of(("at " + timeMs).getBytes(UTF_8));
        ByteWriter origin = new ByteWriter();
        new Origin(new LaneId(1, partition), logs.entries(from).size(), timeMs, timing)
                .write(origin, new Signer(layout.spec()), HOME, text, text);
        logs.appender(from, stampMs).append(text, text);
        logs.appender(layout.stage(0).partition(0), COPIED_MS)
                .append(
                        text,
                        text,
                        Stream.concat(Stream.of(new Header(Origin.HEADER, new Slice().set(origin))), Stream.of(more))
                                .toArray(Header[]::new));
        emit(text.toArray(), Math.max(laneMs, timeMs));
    }

    private void emit(byte[] text, long timeMs) {
        sink.add(new MemoryLogs.Entry(
                COPIED_MS, text, text, FinishedRun.header(new OutputPosition(0, 0, 1, sink.size(), timeMs, 0))));
    }
}
