package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.Stage;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A source has two lanes that wait for each other. The second worker has only bin 1, which gets twice the work that it
/// can do.
class BacklogCheckpointsTest {
    private static final int EVENTS_PER_SECOND = 997;

    /// A backlog doubles the interval of 5 s, and one second's events take 2 s.
    private static final long LONGEST_GAP_MS = 15_000;

    private final Scene scene = new Scene(setup(), 2, this::slowly);
    private long costNs = 2 * MS;

    /// Each frontier makes a crowd of events due that outlasts many slices, so few slices end between two records.
    @Test
    void aBinThatFallsBehindStillGetsCheckpoints() {
        try (scene) {
            LaneLedger ledger = scene.watchLedger();
            scene.pass(10);
            move(BinSet.of(0, 2, 3), scene.cluster.workers().getFirst());
            move(BinSet.of(1), scene.cluster.workers().getLast());
            List<String> keys = keysOf(0, 1);

            long fromMs = scene.world.scheduler().wallMs();
            long longestMs = 0;
            for (int second = 0; second < 60; second++) {
                IntStream.range(0, EVENTS_PER_SECOND).forEach(event -> scene.send(keys.get(event % keys.size()), "x"));
                scene.send(keysOf(1, 0).getFirst(), "x");
                scene.pass(1);
                long takenMs = Math.max(fromMs, ledger.status(1).current().takenMs());
                longestMs = Math.max(longestMs, scene.world.scheduler().wallMs() - takenMs);
            }

            assertThat(scene.sink.end()).as("the answers so far").isBetween(25_000L, 31_000L);
            assertThat(longestMs).as("the longest time without a checkpoint").isLessThan(LONGEST_GAP_MS);
        }
    }

    /// Its owner had sent a burst's answers since the last checkpoint, and its replay takes a minute.
    @Test
    @KnownBug(id = "backlog-7", failsWith = "the checkpoint after half of the replay")
    void soDoesOneThatReplaysWhatWasSent() {
        try (scene) {
            LaneLedger ledger = scene.watchLedger();
            List<String> keys = keysOf(0, 1);
            costNs = 0;
            scene.pass(10);
            IntStream.range(0, 2_000).forEach(event -> scene.send(keys.get(event % keys.size()), "x"));
            scene.await(() -> scene.sink.end() >= 2_000);
            long before = ledger.status(1).current().offset();
            assertThat(before).isLessThan(100);

            costNs = 30 * MS;
            scene.cluster.workers().forEach(Node::kill);
            scene.cluster.workers().forEach(Node::start);
            scene.pass(30);

            assertThat(ledger.status(1).current().offset())
                    .as("the checkpoint after half of the replay")
                    .isGreaterThan(before);
        }
    }

    /// A cursor is also between two records at the end of each fetch, and real ones are long in a backlog.
    private static Setup setup() {
        Setup usual = Setup.standard(2, 1).withStandbys(0);
        return new Setup(2, 1, 2, usual.worker(), usual.coordinator(), usual.state(), usual.delayUs(), 100_000);
    }

    private String slowly(String count) {
        scene.world.scheduler().spend(costNs);
        return Scene.count(count);
    }

    private void move(BinSet bins, WorkerNode to) {
        var _ = scene.leader().move(0, bins, to.machine().name(), Tenure.AT_ONCE, Start.NOW);
        scene.pass(10);
    }

    private List<String> keysOf(int lane, int bin) {
        Stage source = scene.world.layout().stage(0);
        return IntStream.range(0, 200)
                .mapToObj(key -> "k" + key)
                .filter(key -> {
                    int hash = KeyHash.of(key.getBytes(UTF_8), 0, key.length());
                    return source.laneOf(hash) == lane && source.binOf(hash) == bin;
                })
                .toList();
    }
}
