package dev.tidewater.tools.verify;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.model.Writer;
import dev.tidewater.tools.Shard;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/// The logs of a job that echoes a bridged topic, before any input. Each of its lanes has one bin and one owner.
final class BridgedRun {
    private record Echo(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.bridge("in", Codecs.strings(), Codecs.strings()).sink("out", Codecs.strings());
        }
    }

    final Layout layout;
    final MemoryLogs logs = new MemoryLogs();

    BridgedRun(int format) {
        this(format, Migration.NONE);
    }

    BridgedRun(int format, Migration migration) {
        this(new Layout(
                Flow.graphOf(new Echo("job"), Map.of()),
                new JobSpec(1, 1, 1, 1, "secret", Map.of("in", List.of(0L)), format).after(migration)));
    }

    /// The same for another job.
    BridgedRun(Layout layout) {
        this.layout = layout;
        for (LaneId lane : layout.lanes()) {
            LedgerCodec.append(logs.appender(layout.ledger(lane), 0), new LedgerRecord.Term(1));
            LedgerCodec.append(
                    logs.appender(layout.ledger(lane), 0),
                    new LedgerRecord.Assign(1, BinSet.of(0), new Tenure(1, new Writer(1, "worker-0", 0), 0), null));
        }
    }

    Verdict check(Path scratch) throws InterruptedException {
        try (Spool spool = new FileSpool(scratch)) {
            return new Verifier(layout, logs, spool, Shard.ALL, Duration.ofMillis(300)).check();
        }
    }
}
