package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Json;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.testing.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ForeignLedgerRecordTest {
    @Test
    @KnownBug(id = "J-28", failsWith = "the workers after a producer's record")
    void aRecordThatNoNodeHasWrittenDecidesNothing() {
        try (Scene scene = new Scene(Setup.standard(2, 1))) {
            scene.pass(10);
            var drained =
                    new ClusterRecord.Decided(scene.leader().status().term(), new ClusterRecord.Drained("w1", true));
            scene.world
                    .brokers()
                    .partition(scene.world.layout().clusterLedger())
                    .produce(new Stored.Payload(
                            String.valueOf(Formats.FIRST).getBytes(UTF_8), Json.write(drained), Map.of()));
            scene.pass(2);
            scene.cluster.coordinators().forEach(Node::kill);
            scene.cluster.coordinators().forEach(Node::start);
            scene.pass(15);

            assertThat(scene.leader().status().workers())
                    .hasSize(2)
                    .as("the workers after a producer's record")
                    .noneMatch(WorkerView::draining);
        }
    }
}
