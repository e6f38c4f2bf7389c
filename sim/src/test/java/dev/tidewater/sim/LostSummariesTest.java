package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.testing.KnownBug;
import org.junit.jupiter.api.Test;

/// A ledger whose start has been trimmed goes back to before its first summary.
class LostSummariesTest {
    @Test
    @KnownBug(id = "whole-10", failsWith = "no leader")
    void theLossCanBeAccepted() {
        try (Scene scene = new Scene(Setup.standard(1, 1).withSummaryInterval(8))) {
            for (int second = 0; second < 60; second++) {
                scene.send("key", "event");
                scene.pass(1);
            }
            SimPartition ledger =
                    scene.world.brokers().partition(scene.world.layout().ledger(new LaneId(0, 0)));
            long firstSummary = ledger.records().stream()
                    .filter(stored -> LedgerCodec.decode(
                                    stored.payload().key(), stored.payload().value(), LedgerRecord.class)
                            instanceof LedgerRecord.Summary)
                    .findFirst()
                    .orElseThrow()
                    .offset();
            scene.cluster.nodes().forEach(Node::kill);
            ledger.trim(1);
            scene.world.brokers().goBack(ledger, firstSummary);
            scene.cluster.nodes().forEach(Node::start);
            scene.pass(30);

            assertThat(scene.cluster.leaders())
                    .withFailMessage("there is no leader")
                    .isNotEmpty();
            scene.acceptLosses();
            scene.send("key", "event");
            scene.pass(5);
            assertThat(scene.standing()).hasSize(61).endsWith("event 61");
        }
    }
}
