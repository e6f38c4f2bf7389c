package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.ledger.Marks;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.testing.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// Open bugs in going back to a restore point.
@Tag("slow")
class OpenRecoveryBugsTest {
    private record Fanning(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var events = flow.source("in", TEXT, TEXT);
            events.sink("out", TEXT);
            for (int sink = 1; sink < 128; sink++) {
                events.sink("out" + sink, TEXT);
            }
        }
    }

    @Test
    @KnownBug(id = "tools-2", failsWith = "no restore point from before the loss is left")
    void theOriginalKeepsItsStateHoweverLongACloneHasRun() {
        try (Scene scene = new Scene(
                DamagedStoreTest.realState(Setup.standard(2, 1).withStandbys(0).withInputRetention(60_000)))) {
            Janitor.employ(scene.cluster, _ -> {}, 1);
            scene.pass(5);
            send(scene, "a", 700);
            send(scene, "b", 10);
            assertThat(scene.source.start()).isPositive();
            stopAndWipe(scene);
            Runnable switchKafka = scene.backUpKafka();
            scene.cluster.nodes().forEach(Node::start);
            send(scene, "clone's", 650);
            stopAndWipe(scene);

            switchKafka.run();
            scene.cluster.nodes().forEach(Node::start);
            scene.pass(20);
            scene.acceptLosses();
            send(scene, "c", 20);

            assertThat(scene.output()).containsExactly("a 1", "b 2", "c 3");
        }
    }

    @Test
    void anElectionDoesNotLowerALargeLanesCounts() {
        Layout layout =
                new Layout(Flow.graphOf(new Fanning("job"), Map.of()), new JobSpec(1, 2048, 1, 1, "secret", Map.of()));
        assertThat(Marks.fit(layout.stage(0))).isFalse();
        try (Scene scene = new Scene(Setup.standard(1, 1).withStandbys(0), layout)) {
            scene.pass(10);
            send(scene, "a", 5);
            long end = scene.source.end();
            send(scene, "lost", 5);
            scene.world.brokers().goBack(scene.source, end);
            scene.pass(10);
            scene.acceptLosses();
            assertThat(standingOutputs(scene)).isEqualTo(128);

            var leaders = scene.cluster.leaders();
            leaders.forEach(Node::kill);
            leaders.forEach(Node::start);
            scene.await(() -> givesCounts(scene));
            long first = standingOutputs(scene);

            assertThat(first).as("the first counts that the new leader gives").isEqualTo(128);
        }
    }

    private static boolean givesCounts(Scene scene) {
        try {
            return scene.cluster.leader() != null
                    && !scene.leader().outputCounts().isEmpty();
        } catch (RefusedException _) {
            return false;
        }
    }

    private static long standingOutputs(Scene scene) {
        return scene.leader().outputCounts().stream()
                .mapToLong(OutputCount::count)
                .sum();
    }

    private static void stopAndWipe(Scene scene) {
        scene.cluster.nodes().forEach(Node::kill);
        scene.cluster.workers().forEach(worker -> worker.drive().wipe());
        scene.pass(1);
    }

    private static void send(Scene scene, String value, int seconds) {
        scene.send("key", value);
        scene.pass(seconds);
    }
}
