package dev.tidewater.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Tenure;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RareCheckpointsTest {
    /// After the loss of both copies, all input since the checkpoint is replayed.
    @ParameterizedTest
    @CsvSource({"0, 50000, 0", "25, 120000, 1", "500, 120000, 0"})
    void aBinWithAStandbyIsTakenEarlyIfItIsSmallAndBusy(long megabytes, int events, int checkpoints) {
        WorkerRig rig = new WorkerRig(new Echo());
        rig.state.extraBytes = megabytes << 20;
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.setRoles(BinSet.EMPTY, WorkerRig.BIN);
        for (int second = 1; second <= 20; second++) {
            rig.append(second * 1_000L, events / 20);
            rig.pass(1_000);
        }
        rig.pass(10_000);

        assertThat(rig.values("out")).hasSize(events);
        assertThat(rig.state.checkpoints).isEqualTo(checkpoints);
    }

    /// A step or a new standby waits for that checkpoint, and the usual rest would take half a minute.
    @Test
    void aBinThatLosesItsCoverIsTakenOnceWithoutWaitingForABusyStore() {
        WorkerRig rig = new WorkerRig(new Echo());
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.setRoles(BinSet.EMPTY, WorkerRig.BIN);
        IntConsumer feed = seconds -> IntStream.range(0, seconds).forEach(_ -> {
            rig.append(rig.time.wallMs() + 1_000, 10);
            rig.pass(1_000);
        });
        feed.accept(20);
        rig.state.stretch = 6;
        assertThat(rig.state.checkpoints).isZero();

        rig.setRoles(BinSet.EMPTY, BinSet.EMPTY);
        feed.accept(3);
        assertThat(rig.state.checkpoints).isOne();
        feed.accept(20);
        assertThat(rig.state.checkpoints).isOne();
    }
}
