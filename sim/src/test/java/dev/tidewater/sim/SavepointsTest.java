package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.core.savepoint.SavepointRun.State;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The right counts here come from what each test has sent, and not from the reference.
@Tag("slow")
class SavepointsTest {
    private static Scene started(Scene scene) {
        scene.world.scheduler().every(50 * Scheduler.MS, () -> Archivist.doChores(scene.cluster));
        scene.pass(10);
        return scene;
    }

    private static Scene started() {
        return started(new Scene(Setup.standard(2, 2)));
    }

    private static SavepointRun last(Scene scene) {
        return scene.leader().savepoints().view().runs().getLast();
    }

    private static SavepointRun await(Scene scene, Predicate<State> wanted) {
        scene.await(
                () -> scene.cluster.leader() != null && wanted.test(last(scene).state()));
        return last(scene);
    }

    private static void ask(Scene scene, String url, boolean stops, long atMs) {
        scene.await(scene.leader().savepoints().take(url, stops, atMs)::isDone);
    }

    private static Map<String, String> countsIn(Scene scene, String url) throws IOException {
        Savepoint savepoint = Savepoint.open(scene.cluster.archive().at(url));
        Map<String, String> counts = new TreeMap<>();
        for (Share share : savepoint.job().shares()) {
            savepoint.read(
                    share,
                    item -> counts.put(
                            new String(item.key().toArray(), UTF_8),
                            new String(((Item.Value) item).value().toArray(), UTF_8)));
        }
        return counts;
    }

    private static void restartAll(Scene scene) {
        scene.cluster.nodes().forEach(Node::kill);
        scene.pass(1);
        scene.cluster.nodes().forEach(Node::start);
        scene.pass(20);
    }

    @Test
    void aCutFallsBetweenTwoMillisecondsEvenIfNoNodeRunsThen() throws IOException {
        try (Scene scene = started()) {
            long cutMs = scene.world.brokers().wallMs() + 2_000;
            scene.send("a", "early");
            ask(scene, "place", false, cutMs);
            scene.pass(1);
            scene.cluster.nodes().forEach(Node::kill);
            scene.await(() -> scene.world.brokers().wallMs() == cutMs - 1);
            scene.send("a", "before");
            scene.await(() -> scene.world.brokers().wallMs() == cutMs);
            scene.send("a", "at");
            scene.send("b", "at");
            restartAll(scene);

            assertThat(await(scene, State::isOver).state()).isEqualTo(State.WHOLE);
            assertThat(countsIn(scene, "place")).isEqualTo(Map.of("a", "2"));
            assertThat(scene.output()).containsExactlyInAnyOrder("early 1", "before 2", "at 3", "at 1");
        }
    }

    @Test
    void aSavepointWorksJustAfterMostNodesWereSuspended() {
        try (Scene scene = started(new Scene(Setup.standard(3, 1)))) {
            List<Node> most = new ArrayList<>(scene.cluster.nodes());
            most.remove(scene.cluster.workers().getLast());
            most.forEach(node -> node.machine().suspend());
            for (int second = 0; second < 90; second++) {
                scene.send("a", "event");
                scene.pass(1);
            }
            most.forEach(node -> node.machine().resume());
            scene.pass(1);
            ask(scene, "place", true, 0);

            SavepointRun run = await(scene, State::isOver);
            assertThat(run.state()).as(String.valueOf(run.reason())).isEqualTo(State.WHOLE);
        }
    }

    @Test
    void aStoppedJobStaysStoppedAndCanWriteItsSavepointAgain() throws IOException {
        try (Scene scene = started(Scene.inLaterStage(Setup.standard(2, 2), text -> text + "x"))) {
            scene.send("a", "first");
            ask(scene, "place", true, 0);
            long cutMs = await(scene, State::isOver).timeMs();
            scene.send("a", "second");
            restartAll(scene);
            assertThatThrownBy(() -> ask(scene, "live", false, 0)).hasMessageContaining("has stopped");
            assertThatThrownBy(() -> scene.leader().upgrade(2, "1", 0).join()).hasMessageContaining("has stopped");
            var key = scene.leader().lookup(1, "all".getBytes(UTF_8));
            scene.await(key::isDone);
            assertThat(key.join().values()).containsEntry("keep/text", TextNode.valueOf("x"));
            scene.await(scene.leader()
                    .drain(requireNonNull(scene.leader().owners().getLast().worker()))::isDone);
            scene.await(() -> scene.leader().status().movesPending() == 0);
            assertThat(scene.leader().status().workers()).anyMatch(worker -> worker.draining() && worker.bins() == 0);
            ask(scene, "again", true, 0);

            assertThat(await(scene, State::isOver).timeMs()).isEqualTo(cutMs);
            assertThat(countsIn(scene, "again")).isEqualTo(Map.of("all", "x"));
            assertThat(scene.output()).containsExactly("first x");
            assertThat(scene.problems()).isEmpty();
        }
    }

    @Test
    void aStoppedJobStaysStoppedWhenKafkaGoesBackToBeforeItsSavepoint() {
        try (Scene scene = started()) {
            scene.send("a", "first");
            scene.pass(20);
            Map<SimPartition, Long> backup = new LinkedHashMap<>();
            scene.world.brokers().partitions().forEach(partition -> backup.put(partition, partition.end()));
            ask(scene, "place", true, 0);
            assertThat(await(scene, State::isOver).state()).isEqualTo(State.WHOLE);
            scene.cluster.nodes().forEach(Node::kill);
            scene.pass(1);
            backup.forEach(scene.world.brokers()::goBack);
            scene.send("a", "second");
            restartAll(scene);

            assertThatThrownBy(
                            () -> scene.leader().acceptLosses(Recovery.GO_BACK).isDone())
                    .hasMessageContaining("stopped at a final savepoint");
            scene.pass(20);
            assertThat(scene.output()).containsExactly("first 1");
            assertThat(scene.problems()).anyMatch(problem -> problem.contains("stopped at a final savepoint"));
        }
    }

    @Test
    void theJobGoesOnIfAFinalSavepointIsCancelled() {
        try (Scene scene = started()) {
            ask(scene, "place", true, 0);
            long cutMs = await(scene, State.SAVING::equals).timeMs();
            scene.await(() -> scene.world.brokers().wallMs() >= cutMs);
            scene.send("a", "later");
            scene.await(() -> scene.leader().savepoints().view().binsToCut() < 4);
            assertThat(scene.output()).isEmpty();

            scene.await(scene.leader().savepoints().cancel()::isDone);
            scene.pass(2);
            assertThat(scene.output()).containsExactly("later 1");
            assertThatThrownBy(() -> countsIn(scene, "place")).hasMessageContaining("is partial");
        }
    }

    @Test
    void aNamedTimeThatALaneHasPassedFailsAndStopsNothing() {
        try (Scene scene = started()) {
            var asked = scene.leader()
                    .savepoints()
                    .take("place", true, scene.world.brokers().wallMs() + 2);
            scene.world.scheduler().runFor(2 * Scheduler.MS);
            scene.send("a", "first");
            scene.await(asked::isDone);

            assertThat(await(scene, State::isOver).reason()).contains("had passed that time");
            scene.send("a", "second");
            scene.pass(2);
            assertThat(scene.output()).containsExactly("first 1", "second 2");
        }
    }

    @Test
    void aScheduleOutlivesItsLeaderAndKeepsTheNewest() throws IOException {
        try (Scene scene = started()) {
            scene.await(scene.leader().savepoints().schedule("s3://bucket/a/?region=x", 60_000, 2)::isDone);
            List<String> urls = new ArrayList<>();
            for (int turn = 0; turn < 4; turn++) {
                scene.pass(20);
                urls.add(last(scene).url());
                scene.send("a", "event");
                restartAll(scene);
                scene.pass(turn < 3 ? 19 : 0);
            }

            assertThat(urls).doesNotHaveDuplicates().allMatch(url -> url.matches("s3://bucket/a/[\\dT.]+Z\\?region=x"));
            assertThatThrownBy(() -> countsIn(scene, urls.get(1))).hasMessageContaining("There is no savepoint");
            assertThat(countsIn(scene, urls.get(2))).isEqualTo(Map.of("a", "2"));
            assertThat(countsIn(scene, urls.get(3))).isEqualTo(Map.of("a", "3"));
        }
    }

    /// In this run, a follower cuts a bin whose checkpoint is past the time of the first final savepoint.
    @Test
    void aJobStopsOnlyWhereItCanBeCutAgain() {
        Simulation run = new Simulation(Scenario.drawForOwnTime(2083), null).withSavepoints();
        var _ = run.run();

        assertThat(run.savedItems()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {17, 34, 1020, 1904, 2125})
    void savepointsEqualTheReferenceUnderFaults(long seed) {
        Simulation run = new Simulation(Scenario.draw(seed), null).withSavepoints();
        var _ = run.run();
        assertThat(run.savedItems()).isPositive();
    }

    @Test
    void aScheduleGoesOnAfterTheClocksHaveLeaptAndComeBack() {
        try (Scene scene = started()) {
            long weekMs = Duration.ofDays(7).toMillis();
            scene.await(scene.leader().savepoints().schedule("a", 10_000, 2)::isDone);
            scene.pass(15);
            scene.world.scheduler().stepWallClocks(weekMs);
            scene.pass(12);
            var _ = await(scene, State::isOver);
            scene.world.scheduler().stepWallClocks(-weekMs);
            scene.pass(15);

            assertThat(Objects.requireNonNull(scene.leader().savepoints().view().schedule())
                            .nextMs())
                    .isLessThan(scene.world.scheduler().wallMs() + 11_000);
        }
    }

    /// The logbook has no landmark of the last record, and every process that saw it has ended.
    @ParameterizedTest
    @ValueSource(strings = {"in", "out"})
    void aSavepointFailsIfABridgedTopicOrASinkHasLostItsLastRecord(String topic) {
        try (Scene scene = started(Scene.bridged(Setup.standard(2, 2)))) {
            SimPartition victim = topic.equals("in") ? scene.source : scene.sink;
            scene.send("key", "a");
            scene.pass(10);
            var logbook = scene.world.logbook().entries();
            long end = victim.end();
            scene.send("key", "lost");
            scene.pass(1);
            ask(scene, "final", true, 0);
            var savepoints = scene.leader().savepoints();
            scene.await(() ->
                    savepoints.view().binsToCopy() > 0 && savepoints.view().binsToCut() == 0);

            scene.cluster.nodes().forEach(Node::kill);
            scene.pass(1);
            scene.world.logbook().putBack(logbook);
            scene.world.brokers().goBack(victim, end);
            scene.send("key", "new");
            scene.cluster.nodes().forEach(Node::start);

            assertThat(await(scene, State::isOver).reason()).startsWith(topic + "-0 has lost records");
            scene.pass(5);
            scene.acceptLosses();
            assertThat(scene.output()).containsExactly("a 1", "lost 2", topic.equals("in") ? "new 2" : "new 3");
        }
    }

    @Test
    void aSavepointFailsIfASinkHasLostTheLastRecordOfAnEarlierOwner() {
        loseAnEarlierOwnersOutput(false);
    }

    @Test
    @KnownBug(id = "J-11", failsWith = "the savepoint's state")
    void soDoesItIfTheRecordIsLostBeforeItsBinIsSaved() {
        loseAnEarlierOwnersOutput(true);
    }

    /// No leader notes the record in the store before all nodes end.
    private static void loseAnEarlierOwnersOutput(boolean isBeforeSaving) {
        try (Scene scene = started(new Scene(Setup.standard(1, 1).withStandbys(0)))) {
            scene.send("key", "a");
            scene.pass(10);
            var logbook = scene.world.logbook().entries();
            long end = scene.sink.end();
            scene.send("key", "lost");
            scene.pass(1);
            scene.cluster.workers().forEach(Node::kill);
            scene.cluster.workers().forEach(Node::start);
            scene.pass(20);
            if (!isBeforeSaving) {
                ask(scene, "final", true, 0);
                var savepoints = scene.leader().savepoints();
                scene.await(() ->
                        savepoints.view().binsToCopy() > 0 && savepoints.view().binsToCut() == 0);
            }
            List<? extends Node> ended = isBeforeSaving ? scene.cluster.coordinators() : scene.cluster.nodes();
            ended.forEach(Node::kill);
            scene.pass(1);
            scene.world.logbook().putBack(logbook);
            long reached = scene.sink.end();
            scene.world.brokers().goBack(scene.sink, end);
            while (scene.sink.end() < reached) {
                scene.sink.produce(new Stored.Payload(null, null, Map.of()));
            }
            ended.forEach(Node::start);
            if (isBeforeSaving) {
                scene.pass(15);
                ask(scene, "final", true, 0);
            }

            var run = await(scene, State::isOver);
            assertThat(run.state()).as("the savepoint's state").isEqualTo(State.FAILED);
            assertThat(run.reason()).startsWith("out-0 has lost records");
        }
    }
}
