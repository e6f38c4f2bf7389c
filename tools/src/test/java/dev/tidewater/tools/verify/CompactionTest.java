package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.tools.Shard;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A job echoes three values of one key to a compacted sink with a lag of a day. The second has left a gap.
class CompactionTest {
    private static final LaneId LANE = new LaneId(0, 0);
    private static final Partition IN = new Partition("in", 0);
    private static final Partition OUT = new Partition("out", 0);
    private static final byte[] KEY = "k".getBytes(UTF_8);

    private record Latest(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .sink("out", value -> value, Codecs.strings())
                    .compacted();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0, LOST", "1, 1, LOST", "1, 2, NONE", "48, 0, NONE"})
    void aGapIsExcusedOnlyBeforeTheOldestRestorePointOrBeyondTheLag(
            int hoursOld, long pointOffset, String verdict, @TempDir Path dir) throws InterruptedException {
        Layout layout =
                new Layout(Flow.graphOf(new Latest("job"), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of()));
        MemoryLogs logs = new MemoryLogs();
        long startMs = System.currentTimeMillis() - Duration.ofHours(hoursOld).toMillis();
        for (int ordinal = 0; ordinal < 3; ordinal++) {
            long timeMs = startMs + ordinal;
            byte[] value = String.valueOf(ordinal).getBytes(UTF_8);
            logs.appender(IN, timeMs).append(Slice.of(KEY), Slice.of(value));
            var at = new OutputPosition(0, 0, 1, ordinal, timeMs, 0);
            logs.entries(OUT).add(new MemoryLogs.Entry(timeMs, KEY, value, FinishedRun.header(at)));
        }
        logs.aborted.put(OUT, 1L);
        new Control.Frontier(startMs + 9).appendTo(logs.appender(IN, startMs + 9), new Signer(layout.spec()), LANE);
        var ledger = logs.appender(layout.ledger(LANE), 0);
        LedgerCodec.append(ledger, new LedgerRecord.Term(1));
        LedgerCodec.append(
                ledger, new LedgerRecord.Assign(1, BinSet.of(0), new Tenure(1, new Writer(1, "worker-0", 0), 0), null));

        try (Spool spool = new FileSpool(dir)) {
            Verdict found = new Verifier(layout, logs, spool, Shard.ALL, Duration.ofMillis(300))
                    .excusing(new Compaction(Map.of("out", Duration.ofDays(1)), Map.of(OUT, pointOffset)))
                    .check();
            assertThat(
                            found.passed()
                                    ? "NONE"
                                    : found.findings().getFirst().kind().name())
                    .isEqualTo(verdict);
        }
    }
}
