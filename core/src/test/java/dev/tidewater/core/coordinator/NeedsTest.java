package dev.tidewater.core.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NeedsTest {
    @Test
    void aSeedIsGivenUpOnlyInALaneWhoseLedgerHasLostItsFirstRecord() {
        Rig rig = Rig.running(2, 0);
        rig.run(10_000);
        Needs needs = rig.leader().needs();
        List<LaneId> lanes = List.of(new LaneId(0, 0), new LaneId(0, 1), new LaneId(0, 2));

        needs.onLedgersTrimmed(Map.of(rig.layout.ledger(lanes.get(0)), 1L, rig.layout.ledger(lanes.get(1)), 0L));

        assertThat(lanes)
                .map(lane -> requireNonNull(needs.recovery(lane)).checkpoints().evicted())
                .map(evicted -> evicted.contains(CheckpointId.SEED_WRITER))
                .containsExactly(true, false, false);
    }
}
