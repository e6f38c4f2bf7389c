package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.Rules;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.testing.KnownBug;
import dev.tidewater.tools.Shard;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A job of the first release counts events at 1,000, 3,000 and 5,000. At 2,000 an upgrade drops a private field, which
/// that release never stored. Today's codecs store it, so a run from the start cannot get past that upgrade.
class MigratedPastTest {
    private static final LaneId LANE = new LaneId(0, 0);
    private static final Partition IN = new Partition("in", 0);
    private static final byte[] KEY = "k".getBytes(UTF_8);
    private static final JobVersion SECOND = new JobVersion(2, "second", 2_000);

    static final class Cached {
        public long count;
        long sum;
    }

    static final class Uncached {
        public long count;
        transient long sum;
    }

    private record Counting<T>(String name, Class<T> type, Supplier<T> first, ToLongFunction<T> increment)
            implements Job {
        @Override
        public void define(Flow flow, Params params) {
            ValueState<T> state = new ValueState<>("count", Codecs.json(type));
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .process("counts", new KeyedFunction<String, String, String>() {
                        @Override
                        public List<State> states() {
                            return List.of(state);
                        }

                        @Override
                        public void onEvent(String value, Context<String, String> context) {
                            T counter = requireNonNullElse(context.get(state), first.get());
                            context.emit(Long.toString(increment.applyAsLong(counter)));
                            context.put(state, counter);
                        }
                    })
                    .sink("out", Codecs.strings());
        }

        Graph graph() {
            return Rules.during(Rules.FIRST, () -> Flow.graphOfFirstFormat(this, Map.of()));
        }
    }

    private final Graph second =
            new Counting<>("job", Uncached.class, Uncached::new, counter -> ++counter.count).graph();
    private final Layout layout = new Layout(
            new Counting<>("job", Cached.class, Cached::new, counter -> ++counter.count).graph(),
            new JobSpec(1, 1, 1, 1, "secret", Map.of(), Formats.FIRST));
    private final MemoryLogs logs = new MemoryLogs();

    @TempDir
    Path dir;

    @Test
    @KnownBug(id = "B-12", failsWith = "the findings in right output")
    void rightOutputIsNotFailedForTheCodecsOfItsPast() throws InterruptedException {
        run("1", "2", "3");

        try (Spool spool = new FileSpool(dir)) {
            Verdict verdict = new Verifier(layout, _ -> second, logs, spool, Shard.ALL, Duration.ofMillis(500)).check();
            assertThat(verdict.findings()).as("the findings in right output").isEmpty();
        }
    }

    private void run(String... answers) {
        var ledger = logs.appender(layout.ledger(LANE), 0);
        LedgerCodec.append(ledger, new LedgerRecord.Term(1));
        LedgerCodec.append(
                ledger, new LedgerRecord.Assign(1, BinSet.of(0), new Tenure(1, new Writer(1, "worker-0", 0), 0), null));
        new Control.Upgrade(SECOND).appendTo(logs.appender(IN, 500), new Signer(layout.spec()), LANE);
        for (int ordinal = 0; ordinal < answers.length; ordinal++) {
            long timeMs = 1_000 + 2_000L * ordinal;
            logs.appender(IN, timeMs).append(Slice.of(KEY), Slice.of(KEY));
            logs.entries(new Partition("out", 0))
                    .add(new MemoryLogs.Entry(
                            timeMs,
                            KEY,
                            answers[ordinal].getBytes(UTF_8),
                            FinishedRun.header(new OutputPosition(0, 0, 1, ordinal, timeMs, 0))));
        }
    }
}
