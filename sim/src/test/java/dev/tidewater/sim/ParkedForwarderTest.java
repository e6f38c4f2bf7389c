package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.guard.Hang;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A lane's first bin stands still, in a source of two lanes with the default partitioning.
class ParkedForwarderTest {
    private final Guard guard = Guard.ofThisThread();
    private boolean isHanging;

    @Test
    void otherBinsGoOnWhileAnOrdinaryBinIsParked() {
        demandAnswerWhileParked(1, 0);
    }

    @Test
    void alsoWhileALanesFirstBinIs() {
        demandAnswerWhileParked(0, 1);
    }

    @Test
    void misplacedEventsCountOnceAndInOrderWhileItIsParkedAndAfterTheSkip() {
        try (Scene scene = new Scene(Setup.standard(3, 2), 2, this::countUnlessHanging)) {
            scene.pass(5);
            String misplaced = keyIn(scene, 1, 1);
            sendNumbered(scene, misplaced, 1, 5);
            isHanging = true;
            scene.send(keyIn(scene, 0, 0), "hangs");
            awaitParking(scene);
            isHanging = false;

            sendNumbered(scene, misplaced, 6, 30);
            assertThat(secondLanesOutput(scene)).isEqualTo(numberedAnswers(30));

            StuckView parked = scene.leader().status().stuck().getFirst();
            var _ = scene.leader().parkedBins().skip(List.of(parked.id()));
            sendNumbered(scene, misplaced, 31, 50);
            assertThat(scene.leader().status().stuck()).isEmpty();
            assertThat(secondLanesOutput(scene)).isEqualTo(numberedAnswers(50));
            assertThat(valuesIn(scene, "in"))
                    .as("copies, once the spare has gone")
                    .containsOnlyOnce("e50");
        }
    }

    /// The key's home is on one worker, and the first bin of the lane where it arrives on another.
    @Test
    void misplacedEventsAreAnsweredDuringTheirForwardersPause() {
        try (Scene scene = new Scene(Setup.standard(3, 1), 2)) {
            scene.pass(10);
            List<History.Span> owners = scene.leader().owners();
            String forwarder = owners.getFirst().worker();
            int homeBin = owners.stream()
                    .filter(span -> span.bin() >= 2 && !span.worker().equals(forwarder))
                    .findFirst()
                    .orElseThrow()
                    .bin();
            String misplaced = keyIn(scene, 1, homeBin - 2);
            sendNumbered(scene, misplaced, 1, 5);
            Machine paused = scene.cluster.workers().stream()
                    .map(WorkerNode::machine)
                    .filter(machine -> machine.name().equals(forwarder))
                    .findFirst()
                    .orElseThrow();

            paused.pause();
            scene.send(misplaced, "e6");
            scene.send(misplaced, "e7");
            scene.world.scheduler().runFor(800 * Scheduler.MS);
            assertThat(secondLanesOutput(scene)).isEqualTo(numberedAnswers(7));
            assertThat(valuesIn(scene, "in")).as("copies from before the pause").containsOnlyOnce("e5");

            paused.resume();
            sendNumbered(scene, misplaced, 8, 10);
            assertThat(secondLanesOutput(scene)).isEqualTo(numberedAnswers(10));
        }
    }

    private static void sendNumbered(Scene scene, String key, int first, int last) {
        for (int number = first; number <= last; number++) {
            scene.send(key, "e" + number);
            scene.pass(1);
        }
    }

    private static List<String> numberedAnswers(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> "e" + number + " " + number)
                .toList();
    }

    private static List<String> secondLanesOutput(Scene scene) {
        return valuesIn(scene, "out");
    }

    private static List<String> valuesIn(Scene scene, String topic) {
        return scene.world.brokers().partition(new Partition(topic, 1)).records().stream()
                .filter(record -> record.payload().key() != null)
                .map(record -> new String(requireNonNull(record.payload().value()), UTF_8))
                .toList();
    }

    private static void awaitParking(Scene scene) {
        scene.await(() ->
                scene.leader().status().stuck().stream().anyMatch(stuck -> stuck.state() == StuckView.State.PARKED));
    }

    private void demandAnswerWhileParked(int parkedBin, int otherBin) {
        try (Scene scene = new Scene(Setup.standard(1, 1), 2, this::count)) {
            scene.pass(5);
            scene.send(keyIn(scene, 0, parkedBin), "first");
            scene.send(keyIn(scene, 0, parkedBin), "second");
            awaitParking(scene);
            scene.send(keyIn(scene, 0, otherBin), "other");
            scene.pass(60);

            assertThat(scene.output())
                    .as("another bin's answer, with %s", scene.problems())
                    .contains("other 1");
        }
    }

    private String count(String before) {
        isHanging = before.equals("1");
        return countUnlessHanging(before);
    }

    private String countUnlessHanging(String before) {
        if (isHanging && guard.giveUp(new Hang("it waits", ""))) {
            throw new OutOfMemoryError("Metaspace"); // This stands in for the end of the process.
        }
        return Scene.count(before);
    }

    private static String keyIn(Scene scene, int lane, int bin) {
        Stage stage = scene.world.layout().stage(0);
        return IntStream.range(0, 100)
                .mapToObj(number -> "key-" + number)
                .filter(key -> {
                    int hash = KeyHash.of(key.getBytes(UTF_8), 0, key.length());
                    return stage.laneOf(hash) == lane && stage.binOf(hash) == bin;
                })
                .findFirst()
                .orElseThrow();
    }
}
