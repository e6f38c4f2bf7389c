package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerCursor;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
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

    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "2, true", "2, false"})
    void soCanThatOfTheClustersLedger(int trimmed, boolean areNodesDown) {
        loseAndAccept(Layout::clusterLedger, ClusterRecord.class, trimmed, areNodesDown);
    }

    @Test
    void theJobKeepsItsVersionsThoughWhatIsLeftHasOnlyTheLast() {
        try (Scene scene = new Scene(Setup.standard(1, 1).withSummaryInterval(24))) {
            SimPartition ledger =
                    scene.world.brokers().partition(scene.world.layout().clusterLedger());
            work(scene, 5);
            scene.await(scene.leader().upgrade(2, "1", 0)::isDone);
            int summaries = summariesIn(ledger, ClusterRecord.class).size();
            while (summariesIn(ledger, ClusterRecord.class).size() == summaries) {
                work(scene, 1);
            }
            scene.pass(10);
            restart(scene);
            scene.await(scene.leader().upgrade(3, "2", 0)::isDone);
            work(scene, 30);
            List<JobVersion> versions = scene.leader().upgrades();
            List<Long> offsets = summariesIn(ledger, ClusterRecord.class);

            scene.cluster.nodes().forEach(Node::kill);
            ledger.trim(offsets.get(summaries) + 1);
            scene.world.brokers().goBack(ledger, offsets.get(summaries + 1));
            assertThat(ledger.records())
                    .map(stored -> new String(requireNonNull(stored.payload().value()), UTF_8))
                    .anyMatch(text -> text.contains("Claim"))
                    .anyMatch(text -> text.contains("Upgraded"));
            restart(scene);
            scene.acceptLosses();
            restart(scene);

            assertThat(scene.leader().upgrades()).hasSize(2).isEqualTo(versions);
        }
    }

    @Test
    void noLeaderActsOnWhatIsLeftIfNoLossExplainsIt() {
        try (Scene scene = new Scene(Setup.standard(1, 1))) {
            work(scene, 10);
            scene.cluster.nodes().forEach(Node::kill);
            scene.world
                    .brokers()
                    .partition(scene.world.layout().clusterLedger())
                    .trim(1);

            assertThatThrownBy(() -> restart(scene)).hasStackTraceContaining("the store shows no loss");
        }
    }

    private static void loseAndAccept(
            Function<Layout, Partition> victim, Class<?> type, int trimmed, boolean areNodesDown) {
        try (Scene scene = new Scene(Setup.standard(1, 1).withSummaryInterval(8))) {
            work(scene, 60);
            SimPartition ledger = scene.world.brokers().partition(victim.apply(scene.world.layout()));
            List<Long> summaries = summariesIn(ledger, type);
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

            scene.send("key", "event");
            restart(scene);
            assertThat(scene.standing()).hasSize(62).endsWith("event 62");
        }
    }

    /// Adds to the input and to the cluster's ledger in each second.
    private static void work(Scene scene, int seconds) {
        for (int second = 0; second < seconds; second++) {
            scene.send("key", "event");
            scene.pass(1);
            var _ = scene.leader().autopilot(second % 2 == 0);
        }
    }

    private static void restart(Scene scene) {
        scene.cluster.nodes().forEach(Node::kill);
        scene.cluster.nodes().forEach(Node::start);
        scene.pass(30);
    }

    private static List<Long> summariesIn(SimPartition ledger, Class<?> type) {
        return ledger.records().stream()
                .filter(stored -> LedgerCodec.decode(
                                stored.payload().key(), stored.payload().value(), type)
                        instanceof LedgerCursor.Summary)
                .map(Stored::offset)
                .toList();
    }
}
