package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.Use;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.savepoint.BinCounts;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointManifest;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.savepoint.ShareWriter;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.testing.KnownBug;
import dev.tidewater.tools.Shard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A job of the first release counts events at 1,000, 3,000 and 5,000. At 2,000 an upgrade drops a private field, which
/// that release never stored. Today's codecs store it, so a run from the start cannot get past that upgrade.
class SavedStartTest {
    private static final LaneId LANE = new LaneId(0, 0);
    private static final Partition IN = new Partition("in", 0);
    private static final Partition OUT = new Partition("out", 0);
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
    void aCheckFromASavepointGetsPastAnOldUpgradeThatDroppedAPrivateField() throws Exception {
        run("1", "2", "3");
        assertThat(check(UnaryOperator.identity()).passed()).isFalse();

        Savepoint savepoint = save(2);
        Verdict verdict = check(verifier -> verifier.startingAt(savepoint));
        assertThat(verdict.findings()).isEmpty();
        assertThat(verdict.outputs()).containsEntry("out", 1L);
    }

    @Test
    void laterOutputHasToFollowFromTheSavedState() throws Exception {
        run("1", "2", "3");
        Savepoint savepoint = save(7);
        assertThat(check(verifier -> verifier.startingAt(savepoint)).findings())
                .extracting(Finding::kind)
                .containsExactly(Finding.Kind.ALTERED);
        assertThat(doubt(verifier -> verifier.startingAt(savepoint))).isEmpty();
    }

    @Test
    void rightOutputIsNotFailedForTheCodecsOfItsPast() throws Exception {
        run("1", "2", "3");
        assertThat(doubt(UnaryOperator.identity())).get(STRING).contains("codecs of 0.1.0", "--from");
    }

    @Test
    @KnownBug(id = "B-12", failsWith = "codecs of 0.1.0")
    void aCheckFromTheStartTellsAWrongValueFromRightOnes() throws Exception {
        run("1", "2", "9");
        assertThat(doubt(UnaryOperator.identity())).isEmpty();
        assertThat(check(UnaryOperator.identity()).findings())
                .extracting(Finding::kind)
                .containsExactly(Finding.Kind.ALTERED);
    }

    @Test
    void noCodecExcusesARepeatedRecord() throws Exception {
        run("1", "2", "3");
        logs.entries(OUT).add(logs.entries(OUT).getLast());
        assertThat(check(UnaryOperator.identity()).passed()).isFalse();
        assertThat(doubt(UnaryOperator.identity())).isEmpty();
    }

    @Test
    void noCodecExcusesAMissingRecord() throws Exception {
        run("1", "2", "3");
        logs.entries(OUT).remove(1);
        assertThat(check(UnaryOperator.identity()).passed()).isFalse();
        assertThat(doubt(UnaryOperator.identity())).isEmpty();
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
            logs.entries(OUT)
                    .add(new MemoryLogs.Entry(
                            timeMs,
                            KEY,
                            answers[ordinal].getBytes(UTF_8),
                            FinishedRun.header(new OutputPosition(0, 0, 1, ordinal, timeMs, 0))));
        }
    }

    private Savepoint save(long count) throws IOException {
        CheckpointStore place = CheckpointStore.open(dir.resolve("savepoint").toString());
        SavepointWriter writer = new SavepointWriter(place, "job");
        writer.claim();
        Uncached counter = new Uncached();
        counter.count = count;
        ShareWriter share = new ShareWriter(place, "share", 0, 0);
        share.accept(new Item.Value(
                "counts",
                "count",
                Slice.of(KEY),
                Slice.of(new byte[0]),
                Slice.of(Codecs.encode(Codecs.json(Uncached.class).forUse(Use.STORED), counter))));
        share.add(new BinCounts(0, List.of(0L, 2L, 0L), List.of(0, 0, 0), Map.of()));
        SavedStage stage = SavedStage.of(
                layout, layout.stage(0), List.of(new LanePlace(3, 3, SECOND)), null, List.of(share.finish()));
        writer.seal(new SavepointManifest(
                SavepointManifest.FORMAT,
                new SavedJob("job", 4_000, false, SECOND.number(), List.of(SECOND), List.of(stage)),
                null,
                null,
                List.of()));
        return Savepoint.open(place);
    }

    private Verdict check(UnaryOperator<Verifier> start) throws InterruptedException {
        try (Spool spool = new FileSpool(dir)) {
            return start.apply(verifier(spool)).check();
        }
    }

    private Optional<String> doubt(UnaryOperator<Verifier> start) throws InterruptedException {
        try (Spool spool = new FileSpool(dir)) {
            Verifier verifier = start.apply(verifier(spool));
            var _ = verifier.check();
            return verifier.doubt();
        }
    }

    private Verifier verifier(Spool spool) {
        return new Verifier(layout, _ -> second, logs, spool, Shard.ALL, Duration.ofMillis(500));
    }
}
