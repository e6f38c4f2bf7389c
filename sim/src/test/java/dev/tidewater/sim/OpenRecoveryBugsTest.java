package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.ledger.Marks;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.KeyHash;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.state.RealStore;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.util.List;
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
    @KnownBug(id = "J-15", failsWith = "need files that are corrupt or gone")
    void eachLaneGoesBackToAPointThatIsWholeForIt() throws IOException {
        try (Scene scene =
                new Scene(DamagedStoreTest.realState(Setup.standard(2, 1).withStandbys(0)), 2)) {
            Janitor.employ(scene.cluster, _ -> {}, 1);
            scene.pass(5);
            for (int round = 0; round < 4; round++) {
                sendToBothLanes(scene);
                scene.pass(330);
            }
            sendToBothLanes(scene);
            scene.pass(30);
            scene.source.trim(1);
            long end = scene.source.end();
            sendToBothLanes(scene);
            scene.pass(30);

            List<RestorePoint> points = scene.world.logbook().entries().stream()
                    .filter(RestorePoint.class::isInstance)
                    .map(RestorePoint.class::cast)
                    .toList();
            assertThat(points).hasSizeGreaterThan(1);
            RealStore store = (RealStore) scene.world.store();
            for (int index = 0; index < points.size(); index++) {
                for (String manifest : manifestsOf(points.get(index), index % 2)) {
                    store.client().delete("lane-0-" + index % 2, manifest);
                }
            }
            for (int index = points.size() - 2; index < points.size(); index++) {
                int whole = 1 - index % 2;
                assertThat(store.client().list("lane-0-" + whole)).containsAll(manifestsOf(points.get(index), whole));
                LaneId lane = new LaneId(0, whole);
                assertThat(points.get(index).footing(lane).starts())
                        .allMatch(start -> start.current().offset()
                                >= scene.world.input(lane).start());
            }
            scene.world.brokers().goBack(scene.source, end);
            scene.pass(10);
            assertThat(scene.leader().losses()).isNotEmpty();

            assertThatCode(scene::acceptLosses).doesNotThrowAnyException();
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

    private static List<String> manifestsOf(RestorePoint point, int lane) {
        return point.footing(new LaneId(0, lane)).starts().stream()
                .map(start -> start.current().id())
                .map(id -> "w" + id.writer() + "-s" + id.sequence() + ".manifest")
                .toList();
    }

    private static void sendToBothLanes(Scene scene) {
        for (int number = 0; number < 16; number++) {
            byte[] key = ("key" + number).getBytes(UTF_8);
            int lane = scene.world.layout().stage(0).laneOf(KeyHash.of(key, 0, key.length));
            scene.world.input(new LaneId(0, lane)).produce(new Stored.Payload(key, key, Map.of()));
        }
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
