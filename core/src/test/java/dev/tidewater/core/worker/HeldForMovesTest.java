package dev.tidewater.core.worker;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.model.Formats;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A closing fills the budget for followers' output, perhaps just as some of the bins change hands.
class HeldForMovesTest {
    private static final int BINS = 16;
    private static final int KEYS = 2_000;

    private final WorkerRig rig = new WorkerRig(new Echo(), SELF, new MemoryLog.Topics(), Formats.NEWEST, BINS);

    @Test
    void standbysMakeRoomSoThatAMovingBinNeedNotBeLoadedAgain() {
        rig.worker.setLayouts(1_000); // That leaves 33 KB, for the output of some 700 keys.
        rig.record(new LedgerRecord.Assign(1, BinSet.range(0, BINS), new Tenure(1, OTHER, 0), null));
        rig.record(new LedgerRecord.Follow(1, BinSet.range(0, BINS), SELF));
        rig.await(BIN);
        rig.pass(1_000);
        rig.append(10, KEYS);
        rig.pass(1_000);

        rig.assign(2, SELF, 0);
        rig.record(new LedgerRecord.Released(1, BIN, 0, List.of(new Cut(0, List.of(0L, 0L, 0L), List.of(0, 0, 0)))));
        rig.pass(1_000);

        assertThat(rig.values("out")).hasSizeBetween(KEYS / BINS / 2, 2 * KEYS / BINS);
        assertThat(rig.state.opened).isEqualTo(BINS);
    }
}
