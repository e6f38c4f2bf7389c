package dev.tidewater.tools.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Formats;
import dev.tidewater.tools.Shard;
import java.nio.file.Path;
import java.time.Duration;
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
}
