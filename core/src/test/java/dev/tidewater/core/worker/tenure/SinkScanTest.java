package dev.tidewater.core.worker.tenure;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.LANE;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.History.Span;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Mark;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.worker.Crowd;
import dev.tidewater.core.worker.Echo;
import dev.tidewater.core.worker.WorkerRig;
import dev.tidewater.core.worker.context.WorkerSettings;
import dev.tidewater.testing.KnownBug;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// An owner has sent five records, taken a checkpoint, and been fenced before it could send three more. A scan from
/// that checkpoint finds nothing.
class SinkScanTest {
    private static final long CHECKPOINT_MS = 1;

    private final WorkerRig rig = new WorkerRig(new Echo());

    @BeforeEach
    void giveInput() {
        rig.assign(1, OTHER, Tenure.AT_ONCE);
        rig.append(CHECKPOINT_MS, 5);
        rig.append(CHECKPOINT_MS + 1, 3);
    }

    @Test
    void aFollowerThatNothingCanBeComparedWithWaitsForTheCheckpointAndCountsWhatThatCovers() {
        rig.record(new LedgerRecord.Follow(1, BIN, SELF));
        rig.work();
        takeOver();

        assertThat(rig.values("out")).isEmpty();

        rig.state.restoring.complete(List.of(checkpointedBin()));
        rig.work();

        assertThat(tenures().getFirst().toOrdinals()).element(Echo.SINK).isEqualTo(5L);
        assertThat(tenures().getFirst().checkpointedMs()).isZero();
        assertThat(tenures()).map(Span::fromExact).containsExactly(true, true);
        assertThat(tenures().getFirst().toExact()).isTrue();
        assertThat(rig.values("out")).containsExactly("2/0", "2/1", "2/2");
    }

    private static StateBackend.Restored checkpointedBin() {
        WorkerRig owner = new WorkerRig(new Echo());
        owner.assign(1, SELF, Tenure.AT_ONCE);
        owner.append(CHECKPOINT_MS, 5);
        owner.pass(600_000);
        StateBackend.Capture bin = owner.state.captured.getFirst();
        return new StateBackend.Restored(
                bin.bin(), bin.state(), ByteBuffer.wrap(bin.extra().get()));
    }

    @Test
    void aFollowerGoesOnFromTheMarkThatCameWithTheCheckpoint() {
        rig.record(new LedgerRecord.Follow(1, BIN, SELF));
        rig.work();
        Mark.Place place = new Mark.Place(5, CHECKPOINT_MS, List.of(0L, 0L));
        Mark.Progress sent = new Mark.Progress(0, CHECKPOINT_MS, List.of(new Mark.Count(Echo.SINK, 5, 0)));
        rig.record(new LedgerRecord.Marked(OTHER.id(), 1, Mark.of(BIN, place, List.of(sent))));
        takeOver();

        assertThat(tenures().getFirst().toOrdinals()).element(Echo.SINK).isEqualTo(5L);
        assertThat(tenures().getFirst().checkpointedMs()).isZero();
        assertThat(rig.topics.of(rig.layout.stage(0).sinks(0).get(Echo.SINK))).hasSize(3);
    }

    @Test
    void aSuccessorThatCannotLoadTheBinStillPassesItOnAndSaysThatItHasNotCounted() {
        takeOver();
        assertThat(tenures()).map(Span::toMs).containsOnlyNulls();

        rig.assign(3, new Writer(3, "third", 0), Tenure.AT_ONCE);
        rig.work();
        rig.time.nowMs += WorkerSettings.DEFAULT.handoffBoundMs();
        rig.work();

        assertThat(tenures()).map(Span::worker).containsExactly("other", "self", "third");
        assertThat(tenures()).map(Span::fromExact).containsExactly(true, false, false);
        assertThat(tenures().getFirst().checkpointedMs()).isEqualTo(CHECKPOINT_MS);
    }

    @Test
    void theTenureOfASuccessorThatCannotLoadTheBinBeginsInTheEnd() {
        takeOver();
        rig.time.nowMs += SinkScan.LONGEST_WAIT_MS;
        rig.work();

        assertThat(tenures()).map(Span::worker).containsExactly("other", "self");
        assertThat(tenures().getFirst().checkpointedMs()).isEqualTo(CHECKPOINT_MS);
    }

    @Test
    void theHistoryGivesOnlyALowerBoundIfTheSuccessorCannotLoadTheBin() {
        takeOver();
        rig.time.nowMs += SinkScan.LONGEST_WAIT_MS;
        rig.work();

        assertThat(tenures().getFirst().toOrdinals().get(Echo.SINK)).isLessThanOrEqualTo(5L);
        assertThat(tenures()).map(Span::toExact).containsExactly(false, false);
        assertThat(tenures()).map(Span::fromExact).containsExactly(true, false);
    }

    @Test
    @KnownBug(id = "K1-35", failsWith = "the count of the first tenure's outputs")
    void itHasTheTrueCountOnceTheBinHasBeenLoaded() {
        takeOver();
        rig.time.nowMs += SinkScan.LONGEST_WAIT_MS;
        rig.work();
        rig.state.restoring.complete(List.of(checkpointedBin()));
        rig.pass(60_000);
        assertThat(rig.values("out")).containsExactly("2/0", "2/1", "2/2");

        assertThat(tenures().getFirst().toOrdinals().get(Echo.SINK))
                .as("the count of the first tenure's outputs")
                .isEqualTo(5L);
        assertThat(tenures().getFirst().toExact()).isTrue();
    }

    @Test
    void aCheckpointInABacklogSparesItWhatAnExchangeGotBefore() {
        WorkerRig behind = new WorkerRig(new Rekeying());
        behind.time.wallMs = 10_000;
        Crowd.fillExchange(behind, 600_000);
        behind.time.wallMs = 20_000;
        Crowd.fillExchange(behind, 10_000);
        behind.assign(1, OTHER, Tenure.AT_ONCE);
        takeOver(behind, 20_000);
        behind.time.nowMs += SinkScan.LONGEST_WAIT_MS;
        behind.worker.doWork();

        assertThat(behind.topics.of(behind.layout.ledger(LANE)))
                .map(record -> LedgerCodec.decode(record, LedgerRecord.class))
                .hasAtLeastOneElementOfType(LedgerRecord.Scanned.class);
    }

    @Test
    void stepsThatWereCommittedWhenTheirSourceFailedShareOneScan() {
        WorkerRig many = new WorkerRig(new Echo(), SELF, new MemoryLog.Topics(), Formats.NEWEST, 4);
        List<Partition> sinks = many.layout.stage(0).sinks(0);
        many.record(new LedgerRecord.Assign(1, BinSet.range(0, 4), new Tenure(1, OTHER, Tenure.AT_ONCE), null));
        many.record(new LedgerRecord.Assign(1, BinSet.of(0, 2), new Tenure(2, SELF, Tenure.AT_ONCE), null));
        many.record(new LedgerRecord.Assign(1, BinSet.of(1, 3), new Tenure(3, SELF, Tenure.AT_ONCE), null));
        many.append(1, 20);
        many.record(new LedgerRecord.Evicted(1, OTHER.id(), "silent"));
        many.record(new LedgerRecord.Fenced(OTHER.id(), Collections.nCopies(sinks.size(), 0L)));
        many.pass(100);

        assertThat(many.values("out")).hasSize(20).doesNotHaveDuplicates();
        assertThat(many.log.reads).containsOnlyOnceElementsOf(sinks);
    }

    private void takeOver() {
        takeOver(rig, CHECKPOINT_MS);
    }

    private static void takeOver(WorkerRig rig, long takenMs) {
        List<Long> sinkEnds = Collections.nCopies(rig.layout.stage(0).sinks(0).size(), 0L);
        rig.record(new LedgerRecord.Published(
                new Checkpoint(
                        new CheckpointId(OTHER.id(), 1),
                        5,
                        CHECKPOINT_MS,
                        sinkEnds,
                        List.of(),
                        null,
                        null,
                        takenMs,
                        null,
                        0,
                        false,
                        null),
                List.of(new LedgerRecord.Part(BIN, 1, CheckpointId.ORIGIN))));
        rig.record(new LedgerRecord.Evicted(1, OTHER.id(), "silent"));
        rig.assign(2, SELF, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Fenced(OTHER.id(), sinkEnds));
        rig.work();
    }

    private List<Span> tenures() {
        History history = new History(rig.layout, LANE);
        rig.topics
                .of(rig.layout.ledger(LANE))
                .forEach(record -> history.apply(LedgerCodec.decode(record, LedgerRecord.class)));
        return history.tenures();
    }

    private static final class Rekeying implements Job {
        @Override
        public String name() {
            return "rekeying";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .keyBy("again", value -> value, Codecs.strings(), Codecs.strings())
                    .sink("out", Codecs.strings());
        }
    }
}
