package dev.tidewater.tools.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.tools.Shard;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordedDecisionsTest {
    @TempDir
    Path scratch;

    /// The reference would get through the events that the run has rejected.
    @ParameterizedTest
    @CsvSource({"1, true", "7, false"})
    void rejectsAreRightIfTheBinsOwnerRecordedThem(int generation, boolean passes) throws InterruptedException {
        FinishedRun run = new FinishedRun(generation);
        try (Spool spool = new FileSpool(scratch)) {
            Verdict verdict = new Verifier(run.layout, run.logs, spool, Shard.ALL, Duration.ofMillis(500)).check();
            assertThat(verdict.passed()).as(verdict.report()).isEqualTo(passes);
        }
    }
}
