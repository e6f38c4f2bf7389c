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
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.tools.Shard;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A version begins at 2,000, and an event comes at 3,000. The exchange hears of it only after the check's ends are
/// fixed.
class LateUpgradeTest {
    private static final LaneId SOURCE = new LaneId(0, 0);
    private static final LaneId EXCHANGE = new LaneId(1, 0);
    private static final byte[] KEY = "k".getBytes(UTF_8);

    private record Labelling(String name, String label) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var text = Codecs.strings();
            if (label.equals("new")) {
                flow.source("more", text, text).map(value -> value);
            }
            flow.source("in", text, text)
                    .keyBy("again", value -> value, text, text)
                    .map(_ -> label)
                    .sink("out", text);
        }
    }

    private final Layout layout = new Layout(
            graph("old").within(graph("old").wiring().extendedBy(graph("new"))),
            new JobSpec(1, 1, 1, 1, "secret", Map.of()));
    private final MemoryLogs logs = new MemoryLogs();

    @ParameterizedTest
    @CsvSource({"new, true", "old, false"})
    void theOutputHasToBeTheNewVersions(String sent, boolean passes, @TempDir Path scratch)
            throws InterruptedException {
        for (LaneId lane : layout.lanes()) {
            var ledger = logs.appender(layout.ledger(lane), 0);
            LedgerCodec.append(ledger, new LedgerRecord.Term(1));
            LedgerCodec.append(
                    ledger,
                    new LedgerRecord.Assign(1, BinSet.of(0), new Tenure(1, new Writer(1, "worker-0", 0), 0), null));
        }
        Control upgrade = new Control.Upgrade(new JobVersion(2, "new", 2_000));
        append(upgrade, SOURCE, 1_000);
        append(upgrade, new LaneId(2, 0), 1_000);
        logs.appender(new Partition("in", 0), 3_000).append(Slice.of(KEY), Slice.of(KEY));
        append(new Control.Tick(), SOURCE, 4_000);

        try (Spool spool = new FileSpool(scratch)) {
            Verifier verifier = new Verifier(
                    layout,
                    version -> graph(version.id()).within(layout.graph().wiring()),
                    logs,
                    spool,
                    Shard.ALL,
                    Duration.ofMillis(500));
            verifier.endHere();
            append(upgrade, EXCHANGE, 5_000);
            logs.entries(new Partition("out", 0))
                    .add(new MemoryLogs.Entry(
                            5_000,
                            KEY,
                            sent.getBytes(UTF_8),
                            FinishedRun.header(new OutputPosition(1, 0, 1, 0, 3_000, 0))));

            assertThat(verifier.follow().passed()).isEqualTo(passes);
        }
    }

    private void append(Control control, LaneId lane, long stampMs) {
        Partition partition = layout.stage(lane.stage()).partition(lane.index());
        control.appendTo(logs.appender(partition, stampMs), new Signer(layout.spec()), lane);
    }

    private static Graph graph(String label) {
        return Flow.graphOf(new Labelling("job", label), Map.of());
    }
}
