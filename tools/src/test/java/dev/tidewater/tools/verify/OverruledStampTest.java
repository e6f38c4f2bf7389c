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

/// An event is stamped 900,000. A writer confirms only an earlier time, and then the leader rules.
class OverruledStampTest {
    private static final LaneId LANE = new LaneId(0, 0);
    private static final Partition SOURCE = new Partition("in", 0);
    private static final byte[] KEY = "k".getBytes(UTF_8);

    private record Copying(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings()).sink("out", Codecs.strings());
        }
    }

    private final MemoryLogs logs = new MemoryLogs();

    @ParameterizedTest
    @CsvSource({
        "5, 20000, 20000, true",
        "5, 20000, 900000, false",
        "5, 894999, 894999, true",
        "5, 895000, 900000, true",
        "5, 895000, 895000, false",
        "6, 20000, 19998, true",
        "6, 20000, 20000, false",
        "6, 894999, 894997, true",
        "6, 895002, 900000, true",
        "6, 895002, 895000, false"
    })
    void theOutputHasTheStampOnlyIfTheRulingBearsItOut(
            int rules, long ruledMs, long sentMs, boolean passes, @TempDir Path scratch) throws InterruptedException {
        Layout layout = new Layout(
                Flow.graphOf(new Copying("job"), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of(), rules));
        Signer signer = new Signer(layout.spec());
        var ledger = logs.appender(layout.ledger(LANE), 0);
        LedgerCodec.append(ledger, new LedgerRecord.Term(1));
        LedgerCodec.append(
                ledger, new LedgerRecord.Assign(1, BinSet.of(0), new Tenure(1, new Writer(1, "worker-0", 0), 0), null));
        logs.appender(SOURCE, 900_000).append(Slice.of(KEY), Slice.of(KEY));
        new Control.Confirmation(19_000).appendTo(logs.appender(SOURCE, 900_001), signer, LANE);
        new Control.Ruling(ruledMs, 2).appendTo(logs.appender(SOURCE, 900_002), signer, LANE);
        var position = FinishedRun.header(new OutputPosition(0, 0, 1, 0, sentMs, 0));
        logs.entries(new Partition("out", 0)).add(new MemoryLogs.Entry(sentMs, KEY, KEY, position));

        try (Spool spool = new FileSpool(scratch)) {
            Verifier verifier =
                    new Verifier(layout, _ -> layout.graph(), logs, spool, Shard.ALL, Duration.ofMillis(500));
            verifier.endHere();

            assertThat(verifier.follow().passed()).isEqualTo(passes);
        }
    }
}
