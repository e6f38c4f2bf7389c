package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.LedgerRecord.Evicted;
import dev.tidewater.core.ledger.Tenure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// The writers report that a quota holds requests for 20 s, and no pulse comes.
class QuotaTest {
    private final Rig rig = Rig.running(2, 0);
    private final Coordinator first = rig.leader();

    @BeforeEach
    void throttle() {
        rig.writers.values().forEach(writer -> writer.logThrottledMs = 20_000);
        rig.run(500);
        rig.paused.add(first);
        rig.run(25_000);
    }

    @Test
    void theLeaderStaysAndNamesTheQuota() {
        rig.paused.remove(first);
        rig.run(1_000);
        assertThat(rig.leader().status().term()).isEqualTo(1);
        assertThat(first.status().problems()).hasSize(2).allMatch(problem -> problem.contains("Kafka quota"));
    }

    @Test
    void anOwnerThatIsLateWithAHandoffIsEvictedOnlyOnceTheQuotaIsGone() {
        rig.paused.remove(first);
        rig.run(1_000);
        rig.writer("w0").releases = false;
        rig.await(first.move(0, BinSet.of(0), "w1", Tenure.AT_ONCE, Start.NOW));
        rig.run(90_000);
        assertThat(rig.records(Evicted.class)).isEmpty();
        rig.writers.values().forEach(writer -> writer.logThrottledMs = 0);
        rig.run(1_000);
        assertThat(rig.records(Evicted.class)).isNotEmpty();
    }

    @Test
    void aLeaderThatIsGoneIsStillReplaced() {
        rig.run(46_000);
        assertThat(rig.leader().status().term()).isEqualTo(2);
    }
}
