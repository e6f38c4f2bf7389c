package dev.tidewater.core.worker.tenure;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.LANE;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.History.Span;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.worker.Echo;
import dev.tidewater.core.worker.WorkerRig;
import dev.tidewater.core.worker.context.WorkerSettings;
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
    void aFollowerCountsWhatTheCheckpointCovers() {
        rig.record(new LedgerRecord.Follow(1, BIN, SELF));
        rig.work();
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

    private void takeOver() {
        List<Long> sinkEnds = List.of(0L, 0L);
        rig.record(new LedgerRecord.Published(
                new Checkpoint(new CheckpointId(OTHER.id(), 1), 5, CHECKPOINT_MS, sinkEnds, List.of()),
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
}
