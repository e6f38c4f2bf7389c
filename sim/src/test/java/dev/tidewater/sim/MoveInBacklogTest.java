package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Both workers replay from the job's start, and the first one's bins are to move. It is soon level, while the second
/// has their followers too, and stays a minute behind.
class MoveInBacklogTest {
    private static final int KEYS = 20;

    private final Scene scene =
            new Scene(Setup.standard(2, 1).withStandbys(0).withCheckpointInterval(3_600_000), 1, this::slowly);

    private String slowly(String count) {
        scene.world.scheduler().spend(32 * MS);
        return Scene.count(count);
    }

    @Test
    void binsStayWithTheirOwnerUntilTheirFollowerIsNear() {
        try (scene) {
            LaneLedger ledger = scene.watchLedger();
            scene.pass(10);
            IntStream.range(0, 100).forEach(_ -> feed());
            scene.cluster.workers().forEach(Node::kill);
            scene.cluster.workers().forEach(Node::start);
            IntStream.range(0, 7).forEach(_ -> feed());
            var _ = scene.leader().move(0, BinSet.range(0, 4), "w2", Tenure.AT_ONCE, Start.NOW);

            int seconds = 0;
            for (; requireNonNull(ledger.status(0).head()).writer().worker().equals("w1") && seconds < 300; seconds++) {
                feed();
            }

            assertThat(seconds).as("the move's seconds").isLessThan(300);
            assertThat(scene.leader().status().workers().getLast().lagMs()).isLessThan(16_000);
        }
    }

    private void feed() {
        IntStream.range(0, KEYS).forEach(key -> scene.send("k" + key, "x"));
        scene.pass(1);
    }
}
