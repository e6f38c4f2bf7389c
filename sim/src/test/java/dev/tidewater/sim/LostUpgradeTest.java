package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/// Kafka loses the records of upgrades. The job counts its events, and each later version marks them with its id.
class LostUpgradeTest {
    enum Counted {
        IN_SOURCE,
        BEHIND_BRIDGE,
        IN_LATER_STAGE
    }

    private static final Setup SETUP = Setup.standard(2, 1);

    private Scene scene = new Scene(SETUP);

    @AfterEach
    void stop() {
        scene.close();
    }

    @ParameterizedTest
    @CsvSource({
        "IN_SOURCE, false",
        "IN_SOURCE, true",
        "BEHIND_BRIDGE, false",
        "IN_LATER_STAGE, false",
        "IN_LATER_STAGE, true"
    })
    void eachVersionKeepsItsTime(Counted counted, boolean keepsState) {
        start(counted);
        Runnable restore = scene.backUpKafka();
        long end = scene.source.end();
        upgrade(2, 5);
        upgrade(3, 15);
        scene.pass(20);
        upgrade(4, 40);
        upgrade(5, 80);
        upgrade(6, 120);
        scene.pass(20);

        whileDown(() -> {
            restore.run();
            for (String value : List.of("b", "c", "d", "e")) {
                send(value);
                scene.pass(30);
            }
        });
        scene.acceptLosses(
                keepsState
                        ? new Recovery.KeepState(Map.of("in", end)).givingUp("in,job.exchange.again")
                        : Recovery.GO_BACK);
        send("f");

        assertThat(output()).containsExactly("a 1", "b 2 v3", "c 3 v4", "d 4 v5", "e 5 v6", "f 6 v6");
        assertThat(scene.problems()).isEmpty();
    }

    @Test
    void workersFreeTheVersionsThatTheyHaveLeftBehind() {
        start(Counted.IN_SOURCE);
        upgrade(2, 5);
        upgrade(3, 25);
        upgrade(4, 45);
        for (String value : List.of("b", "c", "d")) {
            scene.pass(10);
            send(value);
        }
        scene.pass(30);

        assertThat(output()).containsExactly("a 1", "b 2 v2", "c 3 v3", "d 4 v4");
        assertThat(scene.cluster.workers().stream()
                        .flatMap(worker -> worker.threads().stream())
                        .flatMap(thread -> thread.releaseVersions().stream()))
                .containsOnly(4);
    }

    @Test
    void keptStateGetsAVersionThatNoWorkerHadMet() {
        start(Counted.IN_SOURCE);
        Runnable restore = scene.backUpKafka();
        long end = scene.source.end();
        send("lost");
        scene.pass(320); // With a standby, checkpoints are rare.
        scene.cluster.workers().forEach(Node::kill);
        upgrade(2, 5);
        scene.pass(10);

        whileDown(() -> {
            restore.run();
            send("b");
        });
        scene.acceptLosses(new Recovery.KeepState(Map.of("in", end)));

        assertThat(output()).containsExactly("a 1", "b 3 v2");
    }

    @ParameterizedTest
    @EnumSource(names = {"IN_SOURCE", "IN_LATER_STAGE"})
    void theTimeOutlastsASecondLoss(Counted counted) {
        start(counted);
        Runnable restore = scene.backUpKafka();
        upgrade(2, 5);
        scene.pass(20);
        whileDown(() -> {
            restore.run();
            send("b");
        });
        long end = scene.source.end();
        scene.acceptLosses();

        scene.world.brokers().goBack(scene.source, end);
        send("c");
        scene.acceptLosses();

        assertThat(output()).containsExactly("a 1", "b 2 v2", "c 3 v2");
    }

    @Test
    void anExchangeThatAloneLosesSeveralVersionsAnswersAsBefore() {
        start(Counted.IN_LATER_STAGE);
        SimPartition exchange =
                scene.world.brokers().partition(scene.world.layout().stage(1).partition(0));
        long end = exchange.end();
        for (int number = 2; number <= 5; number++) {
            upgrade(number, 2);
            scene.pass(3);
            send("b");
        }

        scene.world.brokers().goBack(exchange, end);
        scene.pass(10);
        scene.acceptLosses();
        send("c");

        assertThat(output()).containsExactly("a 1", "b 2 v2", "b 3 v3", "b 4 v4", "b 5 v5", "c 6 v5");
        assertThat(scene.problems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"JAVA, ANY, 1, 0", "ANY, JAVA, 0, 1"})
    void theDeclaredPartitioningHoldsToo(String before, String lost, int answers, int rejects) {
        scene.close();
        scene = new Scene(SETUP, 2);
        scene.pass(15);
        scene.await(scene.leader().upgrade(2, before, 0)::isDone);
        scene.pass(10);
        Runnable restore = scene.backUpKafka();
        scene.await(scene.leader().upgrade(3, lost, 0)::isDone);
        scene.pass(10);
        byte[] misplaced = AcceptedLossTest.keyOfFirstLane(scene).getBytes(UTF_8);

        whileDown(() -> {
            restore.run();
            scene.world
                    .brokers()
                    .partition(new Partition("in", 1))
                    .produce(new Stored.Payload(misplaced, misplaced, Map.of()));
        });
        scene.acceptLosses();

        assertThat(output()).hasSize(answers);
        assertThat(scene.world.brokers().partitions("job.rejects"))
                .flatMap(SimPartition::records)
                .hasSize(rejects);
    }

    private void start(Counted counted) {
        scene.close();
        scene = switch (counted) {
            case IN_SOURCE -> new Scene(SETUP);
            case BEHIND_BRIDGE -> Scene.bridged(SETUP);
            case IN_LATER_STAGE -> Scene.inLaterStage(SETUP, Scene::count);
        };
        scene.pass(15);
        send("a");
    }

    private void upgrade(int number, int inSeconds) {
        long atMs = scene.world.brokers().wallMs() + inSeconds * 1_000L;
        var decided = scene.leader().upgrade(number, Integer.toString(number), atMs);
        scene.await(decided::isDone);
        assertThat(decided.join()).extracting(JobVersion::fromMs).isEqualTo(atMs);
    }

    /// Later versions repeat the events of every third millisecond.
    private void send(String value) {
        scene.await(() -> scene.world.brokers().wallMs() % 3 == 1);
        scene.send("k", value);
        scene.pass(10);
    }

    private void whileDown(Runnable events) {
        scene.cluster.nodes().forEach(Node::kill);
        events.run();
        scene.cluster.nodes().forEach(Node::start);
        scene.pass(20);
    }

    private List<String> output() {
        return scene.output().stream()
                .map(text -> text.split("\0{3}", -1))
                .map(parts -> parts.length == 1 ? parts[0] : parts[0] + " v" + (int) parts[1].charAt(0))
                .toList();
    }
}
