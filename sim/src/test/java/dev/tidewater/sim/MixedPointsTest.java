package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.state.RealStore;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// Every restore point is damaged in some lane.
@Tag("slow")
class MixedPointsTest {
    @Test
    void eachLaneGoesBackToAPointThatIsWholeForIt() throws IOException {
        try (Scene scene =
                new Scene(DamagedStoreTest.realState(Setup.standard(2, 1).withStandbys(0)), 2)) {
            long end = runAndTrim(scene);
            List<RestorePoint> points = pointsOf(scene);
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

            scene.acceptLosses();
            sendToBothLanes(scene);
            scene.pass(20);
            assertThat(lastCounts(scene))
                    .as("the counts in the lane that has lost a round, and in the other")
                    .containsExactly("6", "7");
        }
    }

    /// Two workers share the only lane, and each point lacks the checkpoint of one of them, in turn.
    @Test
    void eachBinGoesBackToAPointThatIsWholeForIt() throws IOException {
        try (Scene scene =
                new Scene(DamagedStoreTest.realState(Setup.standard(2, 1).withStandbys(0)), 1)) {
            long end = runAndTrim(scene);
            List<RestorePoint> points = pointsOf(scene);
            RealStore store = (RealStore) scene.world.store();
            for (int index = 0; index < points.size(); index++) {
                List<String> manifests =
                        manifestsOf(points.get(index), 0).stream().sorted().toList();
                assertThat(manifests).hasSize(2).doesNotHaveDuplicates();
                store.client().delete("lane-0-0", manifests.get(index % 2));
            }
            for (int index = points.size() - 2; index < points.size(); index++) {
                List<String> manifests =
                        manifestsOf(points.get(index), 0).stream().sorted().toList();
                assertThat(store.client().list("lane-0-0")).contains(manifests.get(1 - index % 2));
                assertThat(points.get(index).footing(new LaneId(0, 0)).starts())
                        .allMatch(start -> start.current().offset() >= scene.source.start());
            }
            scene.world.brokers().goBack(scene.source, end);
            scene.pass(10);

            scene.acceptLosses();
            assertThat(scene.leader().losses()).isNotEmpty().allMatch(loss -> loss.acceptedMs() != null);
            sendToBothLanes(scene);
            scene.pass(20);
            List<Stored> output =
                    scene.world.brokers().partitions("out").getFirst().records();
            assertThat(output.subList(output.size() - 16, output.size()))
                    .map(MixedPointsTest::countIn)
                    .as("each key has had seven inputs, of which one is lost")
                    .containsOnly("6");
        }
    }

    /// The first lane is whole only in the points from before an accepted loss, and the second only in the later ones.
    @Test
    @KnownBug(id = "J-15", failsWith = "need files that are corrupt or gone in the store")
    void aLaneGoesBackToBeforeAnEarlierAcceptance() throws IOException {
        try (Scene scene =
                new Scene(DamagedStoreTest.realState(Setup.standard(2, 1).withStandbys(0)), 2)) {
            scene.world.brokers().goBack(scene.source, runAndTrim(scene));
            scene.pass(10);
            scene.acceptLosses();
            scene.world.brokers().goBack(scene.source, runRounds(scene));
            scene.pass(10);
            List<RestorePoint> points = pointsOf(scene);
            assertThat(points).map(point -> point.id().acceptances()).contains(0, 1);
            RealStore store = (RealStore) scene.world.store();
            for (RestorePoint point : points) {
                int lane = 1 - point.id().acceptances();
                for (String manifest : manifestsOf(point, lane)) {
                    store.client().delete("lane-0-" + lane, manifest);
                }
            }
            assertThat(points)
                    .anyMatch(point -> store.hasFiles(
                                    new LaneId(0, 0),
                                    point.footing(new LaneId(0, 0)).stored())
                            && point.footing(new LaneId(0, 0)).firstRead() >= scene.source.start());

            scene.acceptLosses();
            sendToBothLanes(scene);
            scene.pass(20);
            assertThat(lastCounts(scene)).containsExactly("11", "13");
        }
    }

    private static List<String> lastCounts(Scene scene) {
        return scene.world.brokers().partitions("out").stream()
                .map(sink -> countIn(sink.records().getLast()))
                .toList();
    }

    private static String countIn(Stored output) {
        return new String(requireNonNull(output.payload().value()), UTF_8).replaceAll(".* ", "");
    }

    private static long runAndTrim(Scene scene) {
        Janitor.employ(scene.cluster, _ -> {}, 1);
        scene.pass(5);
        return runRounds(scene);
    }

    /// Returns where the source's first partition ended before the last round.
    private static long runRounds(Scene scene) {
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
        return end;
    }

    private static List<RestorePoint> pointsOf(Scene scene) {
        return scene.world.logbook().entries().stream()
                .filter(RestorePoint.class::isInstance)
                .map(RestorePoint.class::cast)
                .toList();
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
}
