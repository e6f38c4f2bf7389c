package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.LedgerRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// What the status says of failures that the job has survived.
class SparesTest {
    @Test
    void aCoordinatorThatNoWorkerReachesIsAProblem() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w0").unreached = List.of("spare:7070");
        rig.run(1_000);
        assertThat(rig.leader().status().problems()).isEmpty();

        rig.writer("w1").unreached = List.of("spare:7070");
        rig.run(1_000);
        assertThat(rig.leader().status().problems()).containsExactly("no worker reaches the coordinator at spare:7070");
    }

    @Test
    void itIsNamedIfAnyWorkerKnowsItsName() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w0").unreached = List.of("spare:7070");
        rig.writer("w1").unreached = List.of("spare:7070");
        rig.writer("w1").unreachedNames = Map.of("spare:7070", "c2");
        rig.run(1_000);

        assertThat(rig.leader().status().problems())
                .containsExactly("no worker reaches the coordinator at spare:7070 (c2)");
    }

    @Test
    void theStatusSaysWhyAWorkerWasEvicted() {
        Rig rig = Rig.running(3, 0);
        rig.kill("w0");
        rig.run(5_000);

        assertThat(rig.worker("w0").evicted())
                .extracting(StatusView.EvictionView::reason)
                .isEqualTo(rig.records(LedgerRecord.Evicted.class).getFirst().reason());
        assertThat(rig.worker("w1").evicted()).isNull();
    }
}
