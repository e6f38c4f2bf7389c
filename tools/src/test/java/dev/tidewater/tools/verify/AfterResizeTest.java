package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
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
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.resize.Successor;
import dev.tidewater.core.savepoint.BinCounts;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointManifest;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.savepoint.ShareWriter;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.verify.Finding.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A job echoes a to e, which come a second apart. A resize from one bin to two takes its savepoint after a, divides
/// that once b has been sent, and takes over after c.
///
/// A case gives the sink's records as value and ordinal, with a `+` on those of the new layout. A `|` is where the
/// sink ended at the takeover.
class AfterResizeTest {
    private static final LaneId LANE = new LaneId(0, 0);
    private static final Partition IN = new Partition("in", 0);
    private static final Partition OUT = new Partition("out", 0);
    private static final byte[] KEY = "k".getBytes(UTF_8);
    private static final long TAKEOVER_MS = timeOf('c') + 500;

    private record Echo(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings()).sink("out", Codecs.strings());
        }
    }

    private final Layout former =
            new Layout(Flow.graphOf(new Echo("job"), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of()));
    private final MemoryLogs logs = new MemoryLogs();

    @TempDir
    Path dir;

    @Test
    void rightOutputPassesAndTheVerdictSaysFromWhen() throws Exception {
        Verdict verdict = check("a0 b1 c2 | d0+ e1+");

        assertThat(verdict.findings()).isEmpty();
        assertThat(verdict.comparedFromMs()).containsEntry("out", 3_500L);
        assertThat(verdict.report())
                .contains(" 2 equal in out, from 1970-01-01T00:00:03.500Z on")
                .contains("PASSED: every output from those times on")
                .endsWith("Earlier output was not compared");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            a0 b1 c2 | c0+ d0+ e1+,  DOUBLED
            a0 b1 c2 | b0+ d0+ e1+,  DOUBLED
            a0 b1 c2 | c3+ d0+ e1+,  DOUBLED
            a0 b1 c2 | d0+ e1+ c2+,  DOUBLED
            a0 b1 c2 | d0+ c2 e1+,   DOUBLED
            a0 b1 c2 c2 | d0+ e1+,   DOUBLED
            a0 b1 c2 b0+ | d0+ e1+,  DOUBLED
            a0 b1 c2 | e1+,          LOST
            """)
    void wrongOutputFails(String sink, Kind kind) throws Exception {
        assertThat(check(sink).findings()).extracting(Finding::kind).containsExactly(kind);
    }

    private Verdict check(String sink) throws IOException, InterruptedException {
        List<String> words = List.of(sink.split(" ", -1));
        Savepoint savepoint = save();
        Layout layout = resized(savepoint, words.indexOf("|"));
        for (char name = 'a'; name <= 'e'; name++) {
            logs.appender(IN, timeOf(name)).append(Slice.of(KEY), Slice.of(text(name)));
        }
        new Control.Frontier(timeOf('z')).appendTo(logs.appender(IN, timeOf('z')), new Signer(layout.spec()), LANE);
        words.stream().filter(word -> !word.equals("|")).forEach(word -> send(layout, word));
        var ledger = logs.appender(layout.ledger(LANE), 0);
        LedgerCodec.append(ledger, new LedgerRecord.Term(1));
        LedgerCodec.append(
                ledger,
                new LedgerRecord.Assign(1, BinSet.range(0, 2), new Tenure(1, new Writer(1, "worker-0", 0), 0), null));

        Logs spliced = new SplicedLogs(
                logs,
                layout,
                requireNonNull(layout.spec().resizing()),
                new SavedStart(savepoint, layout, _ -> layout.graph()));
        try (Spool spool = new FileSpool(dir)) {
            return new Verifier(layout, spliced, spool, Shard.ALL, Duration.ofMillis(300))
                    .startingAt(savepoint)
                    .check();
        }
    }

    private void send(Layout layout, String word) {
        char name = word.charAt(0);
        int bin = word.endsWith("+") ? Homes.bin(layout.stage(0), 0, KEY) : 0;
        var at = new OutputPosition(0, bin, 1, word.charAt(1) - '0', timeOf(name), 0);
        logs.entries(OUT).add(new MemoryLogs.Entry(timeOf(name), KEY, text(name), FinishedRun.header(at)));
    }

    private Layout resized(Savepoint savepoint, long sinkEnd) {
        ResizeRun run = ResizeRun.of(2, new Sizes(1, 2, 1, 1), ResizeRun.State.DIVIDING, 0);
        JobSpec following = Successor.of(
                former, run, savepoint.id(), savepoint.job(), topic -> List.of(topic.equals("out") ? 2L : 0L));
        Takeover takeover =
                new Takeover(Map.of(0, TAKEOVER_MS), Map.of(0, List.of(3L)), Map.of(), Map.of("out", List.of(sinkEnd)));
        return new Layout(former.graph(), Successor.takingOver(following, takeover));
    }

    private Savepoint save() throws IOException {
        CheckpointStore place = CheckpointStore.open(dir.resolve("savepoint").toString());
        SavepointWriter writer = new SavepointWriter(place, "job");
        writer.claim();
        ShareWriter share = new ShareWriter(place, "share", 0, 0);
        share.add(new BinCounts(0, List.of(0L, 1L, 0L), List.of(0, 0, 0), Map.of()));
        JobVersion first = JobVersion.newestOf(List.of());
        SavedStage stage = SavedStage.of(
                former, former.stage(0), List.of(new LanePlace(1, 1, first)), null, List.of(share.finish()));
        writer.seal(new SavepointManifest(
                SavepointManifest.FORMAT,
                new SavedJob("job", timeOf('a') + 500, false, first.number(), List.of(), List.of(stage)),
                null,
                null,
                List.of()));
        return Savepoint.open(place);
    }

    private static byte[] text(char name) {
        return String.valueOf(name).getBytes(UTF_8);
    }

    private static long timeOf(char name) {
        return 1_000L * (name - 'a' + 1);
    }
}
