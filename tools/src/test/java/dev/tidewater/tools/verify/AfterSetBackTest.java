package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Mark;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.model.JobSpec;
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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Events were stamped 1,000, 900,000 and 3,000, and all clocks agreed each time. At 4,000 the time was set back, so
/// the second event counts at the leap's end, which is 3,000.
class AfterSetBackTest {
    private static final LaneId LANE = new LaneId(0, 0);
    private static final Partition IN = new Partition("in", 0);
    private static final Partition OUT = new Partition("out", 0);
    private static final BinSet BIN = BinSet.of(0);
    private static final byte[] KEY = "k".getBytes(UTF_8);
    private static final int LATER = 10_003;
    private static final long SET_BACK_MS = 4_000;

    private record Copying(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings()).sink("out", Codecs.strings());
        }
    }

    private record Result(Verdict verdict, Optional<String> doubt) {}

    private final BridgedRun run = new BridgedRun(
            new Layout(Flow.graphOf(new Copying("job"), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of())));

    @TempDir
    Path scratch;

    @Test
    void rightOutputPasses() throws InterruptedException {
        Result result = check(1_000, 3_000, 3_000);

        assertThat(result.verdict().findings()).isEmpty();
        assertThat(result.doubt()).isEmpty();
    }

    @Test
    void outputAtTheLeaptTimeDoesNot() throws InterruptedException {
        assertThat(check(1_000, 900_000, 900_000).verdict().passed()).isFalse();
    }

    @Test
    @KnownBug(id = "B-15", failsWith = "was set back")
    void andIsCalledAFault() throws InterruptedException {
        assertThat(check(1_000, 900_000, 900_000).doubt()).isEmpty();
    }

    private Result check(long... sentMs) throws InterruptedException {
        Signer signer = new Signer(run.layout.spec());
        for (long stampMs : new long[] {1_000, 900_000, 3_000}) {
            run.logs.appender(IN, stampMs).append(Slice.of(KEY), Slice.of(KEY));
            new Control.Confirmation(stampMs).appendTo(run.logs.appender(IN, stampMs), signer, LANE);
        }
        goBack(run.logs.entries(IN).size());
        for (int ordinal = 0; ordinal < sentMs.length; ordinal++) {
            var at = new OutputPosition(0, 0, LATER, ordinal, sentMs[ordinal], 0);
            run.logs.entries(OUT).add(new MemoryLogs.Entry(0, KEY, KEY, FinishedRun.header(at)));
        }
        var place = new Mark.Place(6, SET_BACK_MS, List.of(0L, 3L), SET_BACK_MS);
        var progress = new Mark.Progress(0, 3_000, List.of(new Mark.Count(1, sentMs.length, 0)));
        record(new LedgerRecord.Marked(2, LATER, Mark.of(BIN, place, List.of(progress))));

        var leap = new Logbook.Found(0, 0, Sighting.leaptFrom(IN, 2, BIN, SET_BACK_MS, 900_000));
        var outcome =
                new Outcome(1L, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), null, null, null);
        var past = new LossCheck(
                List.of(),
                List.of(new Logbook.Accepted(1, 0, List.of(leap), null, outcome)),
                Set.of(),
                Long.MAX_VALUE,
                Compaction.ANYWHERE);
        assertThat(past.whyNoReference()).isEmpty();
        try (Spool spool = new FileSpool(scratch)) {
            Verifier verifier =
                    new Verifier(run.layout, run.logs, spool, Shard.ALL, Duration.ofMillis(300)).after(past.accepted());
            return new Result(verifier.check(), verifier.doubt());
        }
    }

    private void goBack(long end) {
        var none = new Offsets(0, 0);
        var ceiling = new Rollback.Ceiling(SET_BACK_MS, end, null, null);
        var footing = new Ledgers(run.layout, run.logs)
                .history(LANE)
                .ledger()
                .footing()
                .rolledBack(1, none, List.of(none, none), 0, ceiling, List.of(), null, null, null, null);
        int channels = run.layout.stage(0).channels().size();
        Cut start = new Cut(0, Collections.nCopies(channels, 0L), Collections.nCopies(channels, 0));
        record(new LedgerRecord.Evicted(1, 1, "a leap"));
        record(new LedgerRecord.Fenced(1, List.of(0L, 0L)));
        record(new LedgerRecord.Resumed(1, footing, List.of(0L, 0L), List.of(), null));
        record(new LedgerRecord.Assign(1, BIN, new Tenure(LATER, new Writer(2, "worker-0", 0), 0), null));
        record(new LedgerRecord.Scanned(LATER, BIN, List.of(start), true));
    }

    private void record(LedgerRecord record) {
        LedgerCodec.append(run.logs.appender(run.layout.ledger(LANE), 0), record);
    }
}
