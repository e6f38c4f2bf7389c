package dev.tidewater.tools.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Formats;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.verify.Finding.Kind;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// From the seventh rules on, a lane that waits may have come as far as its stamp where a handoff's record lies.
class GatedHandoffTest {
    private static final long STAMP_MS = FinishedRun.START_MS + 31_000;

    @ParameterizedTest
    @CsvSource({Formats.SEVENTH + ", 1, false", Formats.SEVENTH + ", 2, true", Formats.SIXTH + ", 1, true"})
    void anAgreedTimeMayLieUpToJustAfterTheStamp(int format, long afterMs, boolean isFalse, @TempDir Path scratch)
            throws InterruptedException {
        FinishedRun run = new FinishedRun(format, 0);
        run.repeatHandoff(STAMP_MS);
        run.logs.entries(run.layout.ledger(FinishedRun.MOVED)).removeLast();
        run.release(STAMP_MS + afterMs, FinishedRun.CUT_MS);

        try (Spool spool = new FileSpool(scratch)) {
            Verdict verdict = new Verifier(run.layout, run.logs, spool, Shard.ALL, Duration.ofMillis(500)).check();

            assertThat(verdict.findings().stream().anyMatch(finding -> finding.kind() == Kind.FALSE_HANDOFF))
                    .isEqualTo(isFalse);
        }
    }
}
