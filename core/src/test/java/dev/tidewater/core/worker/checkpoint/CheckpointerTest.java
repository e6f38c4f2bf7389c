package dev.tidewater.core.worker.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.worker.Echo;
import dev.tidewater.core.worker.WorkerRig;
import dev.tidewater.core.worker.context.WorkerSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/// The simulation seldom has a checkpoint fall due while a new owner is still replaying, so that is checked here.
class CheckpointerTest {
    private final WorkerRig rig = new WorkerRig(new Echo());

    /// A later takeover would scan the sinks from the checkpoint on, miss that output, and send it again.
    @Test
    void aBinIsNotCapturedBeforeItHasReplayedAllThatWasSent() {
        rig.assign(1, WorkerRig.OTHER, Tenure.AT_ONCE);
        rig.assign(2, WorkerRig.SELF, Tenure.AT_ONCE);
        Cut afterFive = new Cut(3, List.of(0L, 5L, 0L), List.of(0, 0, 0));
        rig.record(new LedgerRecord.Released(1, WorkerRig.BIN, 3, List.of(afterFive)));

        rig.append(1, 4);
        workForAnInterval();
        assertThat(rig.state.checkpoints).isZero();

        rig.append(2, 1);
        workForAnInterval();
        assertThat(rig.state.checkpoints).isOne();
    }

    /// What it produces past the end is not sent. A successor would take the checkpoint to cover that, and skip it.
    @Test
    void aBinIsNotCapturedOnceItsTenureHasAnEnd() {
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.append(1, 4);
        rig.assign(2, WorkerRig.OTHER, 4 * WorkerSettings.DEFAULT.checkpointMs());

        workForAnInterval();
        assertThat(rig.state.checkpoints).isZero();
    }

    /// A file that has not been copied may be corrupt, and two checkpoints that name it would bury the last good one.
    @Test
    void aBinIsNotCapturedBeforeItsFilesHaveBeenCopied() {
        rig.state.missingBytes = 1;
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.append(1, 4);
        workForAnInterval();
        assertThat(rig.state.checkpoints).isZero();

        rig.state.missingBytes = 0;
        workForAnInterval();
        assertThat(rig.state.checkpoints).isOne();
    }

    @Test
    void aCheckpointIsPutOffOnlyWhileTheStoreIsOverloaded() {
        rig.state.stretch = 1_000_000;
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.append(1, 4);
        workForAnInterval();
        assertThat(rig.state.checkpoints).isZero();

        rig.state.stretch = 1;
        rig.work();
        assertThat(rig.state.checkpoints).isOne();
    }

    /// A disk may still have the files of the first history, and would repair the second's with them.
    @Test
    void aWriterWhoseIdIsGivenOutAgainAfterARestoreNamesItsCheckpointsAnew() {
        assertThat(firstCheckpointAt(1_000)).isNotEqualTo(firstCheckpointAt(2_000));
    }

    private static CheckpointId firstCheckpointAt(long wallMs) {
        WorkerRig history = new WorkerRig(new Echo());
        history.time.wallMs = wallMs;
        history.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        history.work();
        history.append(wallMs, 4);
        history.work();
        history.time.nowMs += WorkerSettings.DEFAULT.checkpointMs();
        history.work();
        assertThat(history.state.checkpoints).isOne();
        return history.state.newest;
    }

    private void workForAnInterval() {
        rig.work();
        rig.time.nowMs += WorkerSettings.DEFAULT.checkpointMs();
        rig.work();
    }
}
