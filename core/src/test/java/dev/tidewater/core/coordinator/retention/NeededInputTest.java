package dev.tidewater.core.coordinator.retention;

import static dev.tidewater.core.coordinator.retention.NeededInput.PIN_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.CheckpointId;
import java.util.List;
import org.junit.jupiter.api.Test;

class NeededInputTest {
    private static final BinSet BIN = BinSet.of(0);

    private final LaneLedger ledger = new LaneLedger(Fixtures.layout(1, 1, 0), new LaneId(0, 0));
    private final NeededInput needed = new NeededInput();

    @Test
    void aPinHoldsInputForAnHourAndTheTwoLatestCheckpointsForEver() {
        ledger.apply(new LedgerRecord.Term(1));
        ledger.apply(new LedgerRecord.Assign(1, BIN, new Tenure(1, new Writer(1, "owner", 0), Tenure.AT_ONCE), null));
        ledger.apply(new LedgerRecord.Follow(1, BIN, new Writer(2, "standby", 0)));
        publish(10);
        ledger.apply(new LedgerRecord.Follow(1, BIN, new Writer(3, "later", 0)));
        publish(20);
        publish(30);
        assertThat(needed.firstOffset(ledger, 5)).isZero();

        ledger.apply(new LedgerRecord.Follow(1, BIN, new Writer(4, "last", 0)));
        publish(40);
        publish(50);
        assertThat(needed.firstOffset(ledger, 4 + PIN_MS)).isZero();
        assertThat(needed.firstOffset(ledger, 5 + PIN_MS)).isEqualTo(30);
        assertThat(needed.firstOffset(ledger, 100 * PIN_MS)).isEqualTo(40);
    }

    private void publish(long offset) {
        ledger.apply(new LedgerRecord.Published(
                new Checkpoint(new CheckpointId(1, offset), offset, 0, List.of(0L), List.of()),
                List.of(new LedgerRecord.Part(BIN, 1, ledger.status(0).current().id()))));
    }
}
