package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.message.CoordinatorMessage.Directions;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphChange;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.workload.Shapes;
import dev.tidewater.sim.world.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Upgrades that add sinks, stages and sources, together with losses in Kafka.
class ReshapingTest {
    private final Scene scene = Scene.reshapable(Setup.standard(2, 2), false);

    @BeforeEach
    void start() {
        scene.pass(15);
        send("a");
    }

    @AfterEach
    void stop() {
        scene.close();
    }

    @Test
    void theJobGoesBackToAPointFromBeforeItGrew() {
        long end = scene.source.end();
        send("lost");
        reshape(2);
        reshape(1);
        send("gone");
        lose(end);
        send("b");

        assertThat(scene.output()).containsExactly("a 1", "lost 2", "gone 3", "b 2");
        assertThat(scene.problems()).isEmpty();
    }

    @Test
    void allOfKafkaGoesBackToBeforeItGrew() {
        Runnable restore = scene.backUpKafka();
        reshape(2);
        reshape(1);
        send("lost");
        restore.run();
        scene.pass(20);
        scene.acceptLosses();
        send("b");

        assertThat(scene.output()).containsExactly("a 1", "b 2");
        assertThat(scene.problems()).isEmpty();
    }

    @Test
    void theJobsRecordGoesBackWithIt() {
        Runnable restore = scene.backUpKafka();
        Layout before = scene.cluster.recorded();
        reshape(2);
        reshape(1); // The other shape lacks the sink that is read here.
        send("lost");
        scene.cluster.nodes().forEach(Node::kill);
        restore.run();
        scene.cluster.loseExtensionsSince(before);
        scene.cluster.nodes().forEach(Node::start);
        scene.pass(20);
        scene.acceptLosses();
        scene.pass(20);
        send("b");

        assertThat(scene.output()).as("with the problems %s", scene.problems()).containsExactly("a 1", "b 2");
        assertThat(scene.problems()).isEmpty();
    }

    @Test
    void whatWasAddedGetsTheInputFromBeforeTheAcceptance() {
        Runnable restore = scene.backUpKafka();
        Layout before = scene.cluster.recorded();
        IntStream.rangeClosed(1, Shapes.LAST).forEach(this::reshape);
        scene.cluster.nodes().forEach(Node::kill);
        restore.run();
        scene.cluster.loseExtensionsSince(before);
        scene.cluster.nodes().forEach(Node::start);
        for (int second = 0; second < 30; second++) {
            scene.send("k", "b");
            partitionOf("added.in").produce(new Stored.Payload(new byte[] {'k'}, new byte[] {'b'}, Map.of()));
            scene.pass(1);
        }
        scene.acceptLosses();

        assertThat(List.of("added.out", "added-later.out", "added-own.out", "added-merged.out"))
                .allSatisfy(sink -> assertThat(partitionOf(sink).records()).isNotEmpty());
        assertThat(partitionOf("job.rejects").records())
                .map(reject -> new String(reject.payload().headers().get("tidewater.reason"), UTF_8))
                .as("the reasons, which the job's own code gives")
                .allMatch(reason -> reason.contains("an unlucky hash"));
        assertThat(scene.output()).as("the sink that was removed").containsExactly("a 1");
        assertThat(scene.problems()).isEmpty();
    }

    @Test
    void anAddedSourcesEarlyRecordIsNotRejected() {
        IntStream.range(1, 3).forEach(this::reshape);
        scene.cluster.extend(Shapes.wiredFor(scene.world.layout(), 3));
        IntStream.range(0, 20)
                .forEach(_ -> partitionOf("added.in")
                        .produce(new Stored.Payload(new byte[] {'k'}, new byte[] {'b'}, Map.of())));
        scene.pass(5);
        scene.cluster.workers().forEach(Node::kill);
        scene.cluster.workers().forEach(Node::start);
        reshape(3);
        scene.pass(3);

        assertThat(partitionOf("added-own.out").records()).isNotEmpty();
        assertThat(partitionOf("job.rejects").records())
                .map(reject -> new String(reject.payload().headers().get("tidewater.reason"), UTF_8))
                .allMatch(reason -> reason.contains("an unlucky hash"));
    }

    @Test
    void aSavepointCarriesEarlyRecordsInTheirOrder() throws IOException {
        Graph first = Shop.graphOf(flow -> flow.source("in", Shop.TEXT, Shop.TEXT));
        Graph next = Shop.graphOf(flow -> {
            var in = flow.source("in", Shop.TEXT, Shop.TEXT);
            flow.source("new", Shop.TEXT, Shop.TEXT).sink("added", Shop.TEXT);
            return in;
        });
        try (Shop shop = new Shop(2, first.within(first.wiring().extendedBy(next)))) {
            List<String> sent = new ArrayList<>();
            shop.ask(true);
            for (int ms = 0; ms < 7_000; ms++) {
                sent.add("at " + ms);
                shop.send(shop.kafka(), "new", sent.getLast());
                shop.scheduler.runFor(Scheduler.MS);
            }
            shop.restore(shop.awaitSavepoint(), shop.kafka(), Allowances.NONE, next, 2);

            assertThat(Shop.read(shop.kafka(), "added")).isEqualTo(sent);
        }
    }

    /// The record lies in the first lane, and its key belongs in the given one.
    @ParameterizedTest
    @CsvSource({"5, 0", "3, 1"})
    void earlyRecordsKeepTheirHeadersInAJobOfAnEarlierRelease(int format, int lane) throws IOException {
        Graph first = Shop.graphOf(flow -> flow.source("in", Shop.TEXT, Shop.TEXT));
        Graph next = Shop.graphOf(flow -> {
            var in = flow.source("in", Shop.TEXT, Shop.TEXT);
            flow.source("new", Shop.TEXT, Shop.TEXT)
                    .records()
                    .map(record -> record.value() + " " + record.headers().text("from"))
                    .sink("added", Shop.TEXT);
            return in;
        });
        var early = new Stored.Payload(keyIn(lane), new byte[] {'a'}, Map.of("from", new byte[] {'b'}));
        Graph wired = first.within(first.wiring().extendedBy(next));
        try (Shop shop = new Shop(2, wired, format, Map.of("new", early))) {
            shop.restore(shop.stop(), shop.kafka(), Allowances.NONE, next, 2);

            assertThat(Shop.read(shop.kafka(), "added")).containsExactly("a b");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-8, 8})
    void anEarlyRecordKeepsTheTimestampThatAWrongClockGaveIt(long daysAhead) throws IOException {
        Graph first = Shop.graphOf(flow -> flow.source("in", Shop.TEXT, Shop.TEXT));
        Graph next = Shop.graphOf(flow -> {
            var in = flow.source("in", Shop.TEXT, Shop.TEXT);
            flow.source("new", Shop.TEXT, Shop.TEXT)
                    .records()
                    .map(record -> Long.toString(record.timestampMs()))
                    .sink("added", Shop.TEXT);
            return in;
        });
        try (Shop shop = new Shop(1, first.within(first.wiring().extendedBy(next)))) {
            SimPartition source = Shop.first(shop.kafka(), "new");
            long stampMs = shop.kafka().brokers().wallMs() + daysAhead * 86_400_000;
            source.setClock(_ -> stampMs);
            shop.send(shop.kafka(), "new", "early");
            shop.pass(5);
            source.setClock(trueMs -> trueMs);
            shop.pass(10);
            shop.restore(shop.stop(), shop.kafka(), Allowances.NONE, next, 1);

            assertThat(Shop.read(shop.kafka(), "added")).containsExactly(Long.toString(stampMs));
        }
    }

    @Test
    void aSourceThatHasBeenRemovedKeepsNoRecordWaiting() {
        Graph first = scene.world.layout().graph();
        Graph added = Shapes.changeTo(scene.world.layout(), Shapes.idAfter(JobVersion.FIRST_ID, 3))
                .next();
        Graph removed = new GraphChange(added, first, Set.of()).next();

        assertThat(first.nodes()).anyMatch(first::awaits);
        assertThat(removed.nodes()).noneMatch(removed::awaits);
    }

    @Test
    void stagesThatAreAddedAfterALossFeedEachOther() {
        long end = scene.source.end();
        send("lost");
        lose(end);
        reshape(2);
        IntStream.range(0, 20).forEach(_ -> send("b"));

        assertThat(partitionOf("added-later.out").records()).isNotEmpty();
        assertThat(scene.problems()).isEmpty();
    }

    @Test
    void aBridgeStillHearsOfVersionsOnceStagesFollowIt() {
        try (Scene bridged = Scene.reshapable(Setup.standard(2, 1), true)) {
            bridged.pass(15);
            reshape(bridged, 2);
            List<Object> messages = new ArrayList<>();
            bridged.cluster.tap((_, message) -> messages.add(message));
            bridged.pass(3);

            assertThat(messages)
                    .filteredOn(Directions.class::isInstance)
                    .isNotEmpty()
                    .allSatisfy(
                            each -> assertThat(((Directions) each).upgrades()).hasSize(1));
        }
    }

    private static byte[] keyIn(int lane) {
        return IntStream.range(0, 100)
                .mapToObj(number -> ("key" + number).getBytes(UTF_8))
                .filter(key -> (KeyHash.of(key, 0, key.length) & Integer.MAX_VALUE) % 2 == lane)
                .findFirst()
                .orElseThrow();
    }

    private SimPartition partitionOf(String topic) {
        return scene.world.brokers().partition(new Partition(topic, 0));
    }

    private void send(String value) {
        scene.send("k", value);
        scene.pass(6);
    }

    private void lose(long from) {
        scene.world.brokers().goBack(scene.source, from);
        scene.pass(20);
        scene.acceptLosses();
    }

    private void reshape(int shape) {
        reshape(scene, shape);
    }

    private static void reshape(Scene scene, int shape) {
        scene.cluster.extend(Shapes.wiredFor(scene.world.layout(), shape));
        scene.await(() -> {
            try {
                return scene.cluster.leader() != null
                        && scene.leader().rewire(shape, true).running();
            } catch (RefusedException _) {
                return false;
            }
        });
        JobVersion newest =
                JobVersion.newestOf(scene.leader().status().upgrades().versions());
        String id = Shapes.idAfter(newest.id(), shape);
        var _ = scene.leader()
                .upgrade(
                        newest.number() + 1,
                        id,
                        0,
                        Shapes.changeTo(scene.world.layout(), id).exchanges());
        scene.pass(6);
    }
}
