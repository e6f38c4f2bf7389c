package dev.tidewater.tools.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.verify.MemoryLogs.Entry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {Formats.THIRD, Formats.FOURTH})
class RecordedDecisionsTest {
    @Parameter
    int format;

    @TempDir
    Path scratch;

    /// The reference would get through the events that the run has rejected.
    @ParameterizedTest
    @CsvSource({"1, true", "7, false"})
    void rejectsAreRightIfTheBinsOwnerRecordedThem(int generation, boolean passes) throws InterruptedException {
        FinishedRun run = new FinishedRun(format, generation);
        try (Spool spool = new FileSpool(scratch)) {
            Verdict verdict = new Verifier(run.layout, run.logs, spool, Shard.ALL, Duration.ofMillis(500)).check();
            assertThat(verdict.passed()).as(verdict.report()).isEqualTo(passes);
        }
    }

    /// A check that follows a job gets through an input that is stuck on a sick machine, before anybody skips it.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsThatWereDecidedDuringTheCheckAreNoFaultOfTheJob(boolean isDecided) throws InterruptedException {
        FinishedRun run = new FinishedRun(format, 1);
        List<Entry> ledger = run.logs.entries(run.layout.ledger(new LaneId(0, 1)));
        List<Entry> whole = List.copyOf(ledger);
        ledger.removeIf(entry ->
                LedgerCodec.decode(entry.key(), entry.value(), LedgerRecord.class) instanceof LedgerRecord.Rejected);
        try (Spool spool = new FileSpool(scratch)) {
            Verifier verifier = new Verifier(run.layout, run.logs, spool, Shard.ALL, Duration.ofMillis(500));
            Verdict verdict = verifier.check();
            assertThat(verdict.passed()).isFalse();
            if (isDecided) {
                ledger.clear();
                ledger.addAll(whole);
            }

            assertThat(verifier.doubt().isPresent()).as(verdict.report()).isEqualTo(isDecided);
        }
    }
}
