package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerCursor;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.testing.KnownBug;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A ledger whose start has been trimmed goes back to before its first summary.
class LostSummariesTest {
    /// @param trimmed how many summaries have gone with the start
    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "2, true", "2, false"})
    void theLossCanBeAccepted(int trimmed, boolean areNodesDown) {
        loseAndAccept(layout -> layout.ledger(new LaneId(0, 0)), LedgerRecord.class, trimmed, areNodesDown);
    }

    @Test
    @KnownBug(id = "whole-10", failsWith = "no leader")
    void soCanThatOfTheClustersLedger() {
        loseAndAccept(Layout::clusterLedger, ClusterRecord.class, 0, true);
    }

    private static void loseAndAccept(
            Function<Layout, Partition> victim, Class<?> type, int trimmed, boolean areNodesDown) {
        try (Scene scene = new Scene(Setup.standard(1, 1).withSummaryInterval(8))) {
            for (int second = 0; second < 60; second++) {
                scene.send("key", "event");
                scene.pass(1);
                var _ = scene.leader().autopilot(second % 2 == 0);
            }
            SimPartition ledger = scene.world.brokers().partition(victim.apply(scene.world.layout()));
            List<Long> summaries = ledger.records().stream()
                    .filter(stored -> LedgerCodec.decode(
                                    stored.payload().key(), stored.payload().value(), type)
                            instanceof LedgerCursor.Summary)
                    .map(Stored::offset)
                    .toList();
            if (areNodesDown) {
                scene.cluster.nodes().forEach(Node::kill);
            }
            ledger.trim(trimmed == 0 ? 1 : summaries.get(trimmed - 1) + 1);
            scene.world.brokers().goBack(ledger, summaries.get(trimmed));
            if (areNodesDown) {
                scene.cluster.nodes().forEach(Node::start);
            }
            scene.pass(30);

            assertThat(scene.cluster.leaders())
                    .withFailMessage("there is no leader")
                    .isNotEmpty();
            scene.acceptLosses();
            scene.send("key", "event");
            scene.pass(5);
            assertThat(scene.standing()).hasSize(61).endsWith("event 61");

            scene.cluster.nodes().forEach(Node::kill);
            scene.cluster.nodes().forEach(Node::start);
            scene.send("key", "event");
            scene.pass(30);
            assertThat(scene.standing()).hasSize(62).endsWith("event 62");
        }
    }
}
