package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Mark;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.RollbackHeader;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.verify.Finding.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A job has echoed the bridged records a, b and c. The topic has lost b and c, the job has gone back, and d has come.
///
/// A case gives the sink's records as value and ordinal, with a `+` on those sent since the rollback. Then come the
/// end of the listed offsets, which begin at 1, and the bin's count. Another layout's record ends in `@`
/// and its incarnation, and perhaps in `/` and its bin. Only incarnation 2 has been undone.
class AfterLossTest {
    private static final LaneId HOME = new LaneId(0, 0);
    private static final Partition IN = new Partition("in", 0);
    private static final Partition OUT = new Partition("out", 0);
    private static final BinSet BIN = BinSet.of(0);
    private static final int LATER = 10_003;

    private final BridgedRun run = new BridgedRun(Formats.NEWEST);

    private long repeatedTo;

    @TempDir
    Path scratch;

    @BeforeEach
    void loseInput() {
        run.logs.appender(IN, timeOf('a')).append(text('a'), text('a'));
        run.logs.appender(IN, timeOf('d')).append(text('d'), text('d'));
        copy('a', 0, 0);
        copy('b', 1, 0);
        copy('c', 2, 0);
        copy('d', 1, 1);
    }

    private void goBack() {
        LaneLedger ledger = new Ledgers(run.layout, run.logs).history(HOME).ledger();
        List<Offsets> doubted = List.of(new Offsets(0, 0), new Offsets(1, 3));
        var footing = ledger.footing()
                .rolledBack(1, new Offsets(1, 1), doubted, timeOf('z'), null, List.of(), null, null, null, null);
        record(new LedgerRecord.Evicted(1, 1, "a loss"));
        record(new LedgerRecord.Fenced(1, List.of(0L, 3L)));
        record(new LedgerRecord.Resumed(1, footing, List.of(0L, 3L), List.of(), null));
        record(new LedgerRecord.Assign(1, BIN, new Tenure(LATER, new Writer(2, "worker-0", 0), 0), null));
        record(new LedgerRecord.Scanned(LATER, BIN, List.of(cutAt(0)), true));
    }

    @ParameterizedTest
    @CsvSource({"a0 b1 c2 d1+, 3, 2", "a0 d1+, 1, 2", "a0 c2 d1+, 2, 2"})
    void rightOutputPasses(String sink, long listedTo, long count) throws InterruptedException {
        assertThat(findings(sink, listedTo, count)).isEmpty();
    }

    @Test
    void soDoesOutputThatIsSentAgainBehindALaterRecord() throws InterruptedException {
        assertThat(findings("d1 a0+", 1, 2)).isEmpty();
    }

    @Test
    void soDoesARepeatThatRestoresTheOrder() throws InterruptedException {
        repeatedTo = 1;
        assertThat(findings("d1 a0+ d1+", 1, 2)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"a0 b1 d1+, UNLISTED", "a0 d1 e2, UNLISTED", "a0 d1 d1+, DOUBLED"})
    void thatRecordsMayBeRepeatedExcusesNothingElse(String sink, Kind kind) throws InterruptedException {
        repeatedTo = 3;
        assertThat(findings(sink, 1, 2)).containsExactly(kind);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            a0,               3, 2, LOST
            d1+,              1, 2, LOST
            a0 d1,            2, 1, LOST
            a0 b1 c2,         3, 2, ALTERED
            a0 b1 c2 e1+,     3, 2, ALTERED
            b0 b1 c2 d1+,     3, 2, ALTERED
            a0 b1 c2 d1+ d1+, 3, 2, DOUBLED
            a0 b1 c2 a0+ d1+, 3, 2, DOUBLED
            a0 d1 d1+,        2, 2, DOUBLED
            a0 b1 c1 d1+,     3, 2, DOUBLED
            a0 e1+ d1+,       3, 2, DOUBLED
            d1+ a0+,          1, 2, REORDERED
            a0 b1 d1+,        1, 2, UNLISTED
            a0 b1 c2 d1+,     2, 2, UNLISTED
            a0 b1 c2 d1+,     3, 3, SURPLUS
            a0 d1+ e2+,       3, 2, SURPLUS
            """)
    void wrongOutputFails(String sink, long listedTo, long count, Kind kind) throws InterruptedException {
        assertThat(findings(sink, listedTo, count)).containsExactly(kind);
    }

    @Test
    void soDoesACopyOfLostInputThatStillCounts() throws InterruptedException {
        copy('e', 2, 1);
        assertThat(findings("a0 b1 c2 d1+ e2+", 3, 3)).containsExactly(Kind.SURPLUS);
    }

    @ParameterizedTest
    @CsvSource({"a0 b0@2 c1@2 d1+", "a0 b0@2/5 d0@2 d1+", "a0 d1+ d1@2"})
    void anUndoneLayoutsOutputIsAbandoned(String sink) throws InterruptedException {
        assertThat(findings(sink, 3, 2)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            a0 d1@2,          LOST
            a0@2 d1+,         LOST
            a0 d1@2 e1+,      ALTERED
            a0 b0@2 d1+ d1+,  DOUBLED
            a0 b0@3 d1+,      DOUBLED
            """)
    void anUndoneLayoutExcusesNothingElse(String sink, Kind kind) throws InterruptedException {
        assertThat(findings(sink, 3, 2)).containsExactly(kind);
    }

    /// The lane holds no handoff record. It went back to just after a, so only a later one can have been lost.
    @ParameterizedTest
    @CsvSource({"-1, true", "1, false"})
    void onlyAHandoffSinceTheRestorePointMayLackItsRecord(long afterPointMs, boolean isFalse)
            throws InterruptedException {
        long agreedMs = timeOf('a') + afterPointMs;
        record(new LedgerRecord.Assign(1, BIN, new Tenure(2, new Writer(3, "worker-1", 0), 0), null));
        record(new LedgerRecord.Released(1, BIN, agreedMs, List.of(cutAt(agreedMs))));
        record(new LedgerRecord.Evicted(1, 3, "a loss"));
        record(new LedgerRecord.Fenced(3, List.of(0L, 3L)));

        assertThat(findings("a0+ d1+", 1, 2)).isEqualTo(isFalse ? List.of(Kind.FALSE_HANDOFF) : List.of());
    }

    @Test
    void onlyGoingBackLeavesAReference() {
        Logbook.Accepted wentBack = accepted(1L, 3);
        assertThat(new LossCheck(List.of(), List.of(wentBack), Set.of(), Long.MAX_VALUE, Compaction.ANYWHERE)
                        .whyNoReference())
                .isEmpty();
        assertThat(new LossCheck(
                                List.of(),
                                List.of(accepted(null, 3), wentBack),
                                Set.of(),
                                Long.MAX_VALUE,
                                Compaction.ANYWHERE)
                        .whyNoReference())
                .hasValueSatisfying(why -> assertThat(why).contains("kept its state", "in-0"));
    }

    private List<Kind> findings(String sink, long listedTo, long count) throws InterruptedException {
        goBack();
        for (String record : sink.split(" ", -1)) {
            char name = record.charAt(0);
            byte[] bytes = text(name).toArray();
            String[] parts = record.split("[@/]", -1);
            int incarnation = parts.length > 1 ? Integer.parseInt(parts[1]) : 0;
            int bin = parts.length > 2 ? Integer.parseInt(parts[2]) : 0;
            var at = new OutputPosition(
                    0, bin, record.endsWith("+") ? LATER : 1, record.charAt(1) - '0', timeOf(name), 0, incarnation);
            run.logs.entries(OUT).add(new MemoryLogs.Entry(0, bytes, bytes, FinishedRun.header(at)));
        }
        var place = new Mark.Place(4, timeOf('z'), List.of(0L, 9L), timeOf('z'));
        var progress = new Mark.Progress(0, timeOf('d'), List.of(new Mark.Count(1, count, 0)));
        record(new LedgerRecord.Marked(2, LATER, Mark.of(BIN, place, List.of(progress))));
        try (Spool spool = new FileSpool(scratch)) {
            Verifier verifier = new Verifier(run.layout, run.logs, spool, Shard.ALL, Duration.ofMillis(300));
            Verdict verdict = verifier.after(List.of(accepted(1L, listedTo)))
                    .without(Set.of(2))
                    .check();
            return verdict.findings().stream().map(Finding::kind).toList();
        }
    }

    private Logbook.Accepted accepted(@Nullable Long pointMs, long listedTo) {
        var loss = new Logbook.Found(0, 0, new Sighting(IN, Landmark.reached(2)));
        var listed = List.of(new Outcome.Sent(OUT, new Offsets(1, listedTo)));
        return new Logbook.Accepted(
                1,
                0,
                List.of(loss),
                null,
                new Outcome(
                        pointMs,
                        listed,
                        List.of(new Outcome.Sent(OUT, new Offsets(0, repeatedTo))),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        null,
                        null));
    }

    private void copy(char name, long offset, int rollback) {
        ByteWriter origin = new ByteWriter();
        new Origin(new LaneId(1, 0), offset, timeOf(name))
                .write(origin, new Signer(run.layout.spec()), HOME, text(name), text(name));
        Header[] headers = RollbackHeader.with(rollback, new Header(Origin.HEADER, new Slice().set(origin)));
        run.logs.appender(run.layout.stage(0).partition(0), timeOf('z')).append(text(name), text(name), headers);
    }

    private Cut cutAt(long timeMs) {
        int channels = run.layout.stage(0).channels().size();
        return new Cut(timeMs, Collections.nCopies(channels, 0L), Collections.nCopies(channels, 0));
    }

    private void record(LedgerRecord record) {
        LedgerCodec.append(run.logs.appender(run.layout.ledger(HOME), 0), record);
    }

    private static Slice text(char name) {
        return Slice.of(String.valueOf(name).getBytes(UTF_8));
    }

    private static long timeOf(char name) {
        return 1_000L * name;
    }
}
