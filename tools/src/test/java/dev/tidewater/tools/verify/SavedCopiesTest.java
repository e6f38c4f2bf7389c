package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.resize.Successor;
import dev.tidewater.core.savepoint.BinCounts;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointManifest;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.savepoint.ShareWriter;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.verify.Finding.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Two misplaced records lie behind their lane's cut in a resize's savepoint. The copy of the first lies before the
/// cut of their home lane, which had read further ahead.
class SavedCopiesTest {
    private static final Slice KEY = Slice.of("k".getBytes(UTF_8));
    private static final LaneId HOME = new LaneId(0, Homes.lane(KEY.toArray(), 2));
    private static final LaneId OTHER = new LaneId(0, 1 - HOME.index());

    private record Silent(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .filter(_ -> false)
                    .sink("out", Codecs.strings());
        }
    }

    private final Layout former =
            new Layout(Flow.graphOf(new Silent("job"), Map.of()), new JobSpec(2, 2, 1, 1, "secret", Map.of()));

    @TempDir
    Path dir;

    @Test
    void aCopyThatTheSavepointHoldsIsNotOwedAgain() throws Exception {
        assertThat(findings(Map.of(OTHER.index(), 0L), 2)).isEmpty();
    }

    @Test
    void anyOtherCopyIsOwed() throws Exception {
        assertThat(findings(Map.of(), 2)).containsExactly(Kind.LOST);
        assertThat(findings(Map.of(OTHER.index(), 0L), 1)).containsExactly(Kind.LOST);
    }

    private List<Kind> findings(Map<Integer, Long> saved, int copies) throws IOException, InterruptedException {
        Savepoint savepoint = save(saved);
        ResizeRun run = ResizeRun.of(2, new Sizes(2, 4, 1, 1), ResizeRun.State.DIVIDING, 0);
        JobSpec following = Successor.of(former, run, savepoint.id(), savepoint.job(), _ -> List.of(0L, 0L));
        Takeover takeover = new Takeover(Map.of(0, 5_000L), Map.of(0, List.of(2L, 2L)), Map.of(), Map.of());
        Layout layout = new Layout(former.graph(), Successor.takingOver(following, takeover));

        MemoryLogs logs = new MemoryLogs();
        for (int offset = 0; offset < 2; offset++) {
            logs.appender(layout.stage(0).partition(OTHER.index()), 2_000).append(KEY, KEY);
        }
        for (int offset = 0; offset < copies; offset++) {
            ByteWriter origin = new ByteWriter();
            new Origin(OTHER, offset, 2_000).write(origin, new Signer(layout.spec()), HOME, KEY, KEY);
            logs.appender(layout.stage(0).partition(HOME.index()), 2_100)
                    .append(KEY, KEY, new Header(Origin.HEADER, new Slice().set(origin)));
        }
        Logs spliced = new SplicedLogs(
                logs,
                layout,
                requireNonNull(layout.spec().resizing()),
                new SavedStart(savepoint, layout, _ -> layout.graph()));
        try (Spool spool = new FileSpool(dir)) {
            Verdict verdict = new Verifier(layout, spliced, spool, Shard.ALL, Duration.ofMillis(300))
                    .startingAt(savepoint)
                    .check();
            return verdict.findings().stream().map(Finding::kind).toList();
        }
    }

    private Savepoint save(Map<Integer, Long> copied) throws IOException {
        CheckpointStore place =
                CheckpointStore.open(Files.createTempDirectory(dir, "savepoint").toString());
        SavepointWriter writer = new SavepointWriter(place, "job");
        writer.claim();
        JobVersion first = JobVersion.newestOf(List.of());
        List<LanePlace> cuts = new ArrayList<>();
        List<Share> shares = new ArrayList<>();
        for (int lane = 0; lane < 2; lane++) {
            boolean isHome = lane == HOME.index();
            ShareWriter share = new ShareWriter(place, "share-" + lane, 0, lane);
            share.add(new BinCounts(0, List.of(0L, 0L, 0L), List.of(0, 0, 0), isHome ? copied : Map.of()));
            shares.add(share.finish());
            cuts.add(new LanePlace(0, isHome ? 1 : 0, first));
        }
        SavedStage stage = SavedStage.of(former, former.stage(0), cuts, null, shares);
        SavedJob job = new SavedJob("job", 1_000, false, first.number(), List.of(), List.of(stage));
        writer.seal(new SavepointManifest(SavepointManifest.FORMAT, job, null, null, List.of()));
        return Savepoint.open(place);
    }
}
