package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.state.RealStore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A bin has moved, and its checkpoint is still one that it shares with the bins that it left behind.
class MovedBinTest {
    private static final int KEYS = 40;

    @Test
    void itsOldOwnerRepairsThatCheckpointThoughTheOtherBinsHaveGoneOn() {
        try (Scene scene = new Scene(
                DamagedStoreTest.realState(Setup.standard(2, 1).withStandbys(0).withInputRetention(0)))) {
            LaneLedger ledger = scene.watchLedger();
            RealStore store = (RealStore) scene.world.store();
            Runnable putBack = store.backUp();
            Janitor.employ(scene.cluster, _ -> {});
            scene.pass(5);
            sendRounds(scene, 3);
            assertThat(scene.source.start()).isPositive();
            Checkpoint shared = ledger.status(0).current();
            assertThat(ledger.status(1).current()).isEqualTo(shared);

            int to = scene.leader().owners().getFirst().worker().equals("w1") ? 2 : 1;
            WorkerNode newOwner = scene.cluster.workers().get(to - 1);
            var _ = scene.leader().move(0, BinSet.of(0), "w" + to, Tenure.AT_ONCE, Start.NOW);
            scene.await(() -> scene.leader().status().handoffs() > 0);
            Runnable reconnect = scene.world
                    .network()
                    .cut((from, target) -> from.equals(newOwner.machine()) && store.equals(target));
            sendRounds(scene, 3);
            assertThat(ledger.status(0).current()).isEqualTo(shared);
            assertThat(ledger.status(1).previous().offset()).isGreaterThan(shared.offset());

            newOwner.kill();
            putBack.run();
            reconnect.run();
            scene.pass(10);
            newOwner.start(); // Its disk has the only copy of its own bins.
            scene.pass(30);
            sendRounds(scene, 1);

            assertThat(scene.output())
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, KEYS)
                            .boxed()
                            .flatMap(key -> IntStream.rangeClosed(1, 7).mapToObj(count -> "key" + key + " " + count))
                            .toList());
        }
    }

    /// Each has an event for every key, and ends in a checkpoint.
    private static void sendRounds(Scene scene, int rounds) {
        for (int round = 0; round < rounds; round++) {
            IntStream.range(0, KEYS).forEach(key -> scene.send("key" + key, "key" + key));
            scene.pass(25);
        }
    }
}
