package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.losses.Recovery.KeepState;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.testing.KnownBug;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// With `--keep-state`, surviving input counts once in every stage. Each answer ends with its key's count.
class KeptStateTest {
    private static final Setup SETUP = Setup.standard(2, 1).withStandbys(0);
    private static final Setup ALONE = Setup.standard(1, 1).withStandbys(0);

    /// Every bin takes a checkpoint within so many seconds.
    private static final int CHECKPOINTED = 60;

    @Test
    void aRecordBetweenStagesIsMadeAgainThoughItsSendersCheckpointHasPassedIt() {
        try (Scene scene = Scene.inLaterStage(SETUP, Scene::count)) {
            SimPartition exchange = scene.world.input(new LaneId(1, 0));
            send(scene, "a", 15);
            long end = exchange.end();
            scene.send("key", "b");
            scene.await(() -> scene.output().contains("b 2"));
            scene.world.brokers().goBack(exchange, end);
            scene.pass(CHECKPOINTED);

            scene.acceptLosses(KeepState.parse(""));
            send(scene, "c", 5);

            assertThat(scene.output()).containsExactly("a 1", "b 2", "c 3");
        }
    }

    @Test
    void aForwarderThatKeepsLostInputMakesItsEarlierCopiesAgain() {
        try (Scene scene = new Scene(SETUP, 2)) {
            SimPartition other = scene.world.input(new LaneId(0, 1));
            scene.pass(15);
            long end = scene.source.end();
            produce(other, keyOf(scene, 0), "misplaced");
            scene.await(() -> !scene.output().isEmpty());
            scene.world.brokers().goBack(scene.source, end);
            long otherEnd = other.end();
            produce(other, keyOf(scene, 1), "lost");
            scene.pass(CHECKPOINTED);
            scene.world.brokers().goBack(other, otherEnd);
            scene.pass(10);

            scene.acceptLosses(KeepState.parse("in-0=%d,in-1=%d".formatted(end, otherEnd)));
            produce(scene.source, keyOf(scene, 0), "last");
            scene.pass(5);

            assertThat(scene.output()).containsExactly("misplaced 1", "last 2");
        }
    }

    @Test
    void aCopyThatCameAfterTheLossCountsThoughItsOriginalHasExpired() {
        demandThatACopyOutlivesItsOriginal(new Scene(SETUP, 2));
    }

    @Test
    @KnownBug(id = "seed-6213144", failsWith = "misplaced 2")
    void soDoesItWhileNodesOfTheSixthFormatRun() {
        demandThatACopyOutlivesItsOriginal(Scene.heldAt(Formats.SIXTH, SETUP, 2));
    }

    private static void demandThatACopyOutlivesItsOriginal(Scene scene) {
        try (scene) {
            SimPartition other = scene.world.input(new LaneId(0, 1));
            scene.pass(15);
            long end = scene.source.end();
            produce(scene.source, keyOf(scene, 0), "lost");
            scene.pass(CHECKPOINTED);
            scene.world.brokers().goBack(scene.source, end);
            produce(other, keyOf(scene, 0), "misplaced");
            scene.await(() -> scene.source.recordsFrom(end).stream()
                    .anyMatch(record -> record.payload().key() != null));
            long expiredTo = other.end();
            scene.pass(CHECKPOINTED);
            other.trim(expiredTo);

            scene.acceptLosses(KeepState.parse("in-0=" + end));
            produce(scene.source, keyOf(scene, 0), "last");
            scene.pass(5);

            assertThat(scene.output()).containsExactly("lost 1", "misplaced 2", "last 3");
        }
    }

    @Test
    void aLaterStageKeepsAllOfASourceThatWasEmptied() {
        try (Scene scene = Scene.inLaterStage(SETUP, Scene::count)) {
            send(scene, "a", 15);
            send(scene, "b", CHECKPOINTED);
            scene.world.brokers().goBack(scene.source, 0);
            send(scene, "c", 10);

            scene.acceptLosses(KeepState.parse("in=start"));

            assertThat(scene.output()).containsExactly("a 1", "b 2", "c 3");
        }
    }

    /// The total is put in by hand, as if one worker had had all four bins just before their checkpoints.
    @Test
    void aTotalThatKeptBinsShareWithOthersIsGivenUpOnlyByName() {
        try (Scene scene = Scene.inLaterStage(SETUP, Scene::count)) {
            LaneLedger ledger = scene.watchLedger();
            SimPartition exchange = scene.world.input(new LaneId(1, 0));
            send(scene, "a", 15);
            long end = scene.source.end();
            for (int second = 0; second < CHECKPOINTED; second++) {
                send(scene, "lost", 1);
            }
            scene.world.brokers().goBack(scene.source, end);
            scene.pass(10);
            scene.cluster.workers().forEach(Node::kill);
            long newestMs = ledger.footing()
                    .checkpoints()
                    .mapToLong(each -> each.timeMs())
                    .max()
                    .orElseThrow();
            ByteWriter cause = new ByteWriter();
            new Block(0, 0, 4).writeCause(cause, Slice.of(new byte[1]));
            ByteWriter total = new ByteWriter();
            ExchangeValue.writeHead(total, ExchangeValue.TOTAL, newestMs, new Slice().set(cause));
            exchange.produce(
                    new Stored.Payload(new byte[1], new Slice().set(total).toArray(), Map.of()));
            scene.pass(1);

            assertThatThrownBy(() -> scene.acceptLosses(KeepState.parse("in=end")))
                    .hasMessageEndingWith("--give-up " + exchange);
        }
    }

    @Test
    void soAreCopiesFromBeforeAMigration() {
        Migration migration = new Migration(0, Map.of("job.bridge.in", List.of(5L)), Map.of());
        try (Scene scene = Scene.bridged(SETUP, Formats.FIRST, migration)) {
            SimPartition home = scene.world.input(new LaneId(0, 0));
            send(scene, "a", CHECKPOINTED);
            scene.world.brokers().goBack(home, 0);
            scene.pass(10);

            assertThatThrownBy(() -> scene.acceptLosses(KeepState.parse(""))).hasMessageEndingWith("--give-up " + home);
        }
    }

    @Test
    void newCopiesAtTheirOffsetsHaveTheBridgesTimes() {
        Migration migration = new Migration(0, Map.of("job.bridge.in", List.of(1_000_000L)), Map.of());
        try (Scene scene = Scene.bridged(SETUP, Formats.FIRST, migration)) {
            LaneId lane = new LaneId(0, 0);
            SimPartition home = scene.world.input(lane);
            send(scene, "a", CHECKPOINTED);
            scene.world.brokers().goBack(home, 0);
            scene.pass(10);
            scene.acceptLosses(KeepState.parse("").givingUp(home.toString()));
            scene.pass(10);
            send(scene, "b", 10);

            Signer signer = new Signer(scene.world.layout().spec());
            Origin origin = home.records().stream()
                    .flatMap(copy -> Stream.ofNullable(copy.payload().origin(signer, lane)))
                    .toList()
                    .getLast();
            byte[] answer = scene.sink.records().getLast().payload().headers().get(OutputPosition.HEADER);
            assertThat(scene.output()).containsExactly("a 1", "b 2");
            assertThat(OutputPosition.read(Slice.of(answer)).timeMs()).isEqualTo(origin.timeMs());
        }
    }

    @Test
    void recordsThatCannotBeMadeAgainAreGivenUpOnlyByName() {
        try (Scene scene = Scene.inLaterStage(SETUP, Scene::count)) {
            SimPartition exchange = scene.world.input(new LaneId(1, 0));
            send(scene, "a", 15);
            Runnable restore = scene.backUpKafka();
            send(scene, "lost", CHECKPOINTED);
            scene.cluster.nodes().forEach(Node::kill);
            restore.run();
            scene.cluster.nodes().forEach(Node::start);
            scene.pass(20);
            KeepState word = KeepState.parse("in=end");

            assertThatThrownBy(() -> scene.acceptLosses(word.givingUp("in-0")))
                    .hasMessageEndingWith("--give-up " + exchange);
            assertThat(new Logbook(scene.world.logbook().entries()).begun()).isNull();

            scene.acceptLosses(word.givingUp(exchange.toString()));
            send(scene, "c", 5);

            assertThat(scene.output()).containsExactly("a 1", "c 3");
            assertThat(requireNonNull(scene.leader().losses().getLast().outcome())
                            .givenUp())
                    .containsExactly(exchange.name());
        }
    }

    @Test
    void aNewRecordThatWasBridgedBeforeTheLossWasNoticedCountsOnce() {
        try (Scene scene = Scene.bridged(Setup.standard(1, 1))) {
            demandOneCountOfAnEarlyCopy(scene, scene.source);
        }
    }

    @Test
    void soDoesOneThatWasForwarded() {
        try (Scene scene = new Scene(Setup.standard(1, 1), 2)) {
            demandOneCountOfAnEarlyCopy(scene, scene.world.input(new LaneId(0, 1)));
        }
    }

    @Test
    void aCheckpointThatMayHoldALostEarlyCopyIsKeptOnlyIfItsLaneIsGivenUp() {
        try (Scene scene = Scene.bridged(ALONE)) {
            SimPartition home = scene.world.input(new LaneId(0, 0));
            KeepState word = KeepState.parse("in=" + copyEarly(scene, scene.source, 1));
            loseEarlyCopy(scene);

            assertThatThrownBy(() -> scene.acceptLosses(word)).hasMessageEndingWith("--give-up " + home);
            assertThat(new Logbook(scene.world.logbook().entries()).begun()).isNull();

            scene.acceptLosses(word.givingUp(home.toString()));

            assertThat(requireNonNull(scene.leader().losses().getLast().outcome())
                            .givenUp())
                    .containsExactly(home.name());
            assertThat(lastAnswer(scene, scene.source)).isIn("last 4", "last 5");
        }
    }

    @Test
    void goingBackCountsALostEarlyCopyOnce() {
        try (Scene scene = Scene.bridged(ALONE)) {
            var _ = copyEarly(scene, scene.source, 1);
            loseEarlyCopy(scene);

            scene.acceptLosses();

            assertThat(lastAnswer(scene, scene.source)).isEqualTo("last 4");
        }
    }

    @Test
    void anEarlyCopyCountsOnceThoughAnotherLaneHasLostTheFirstBeforeAnyCheckpoint() {
        try (Scene scene = Scene.bridgedAndRekeyed(ALONE.withCheckpointInterval(3_600_000))) {
            long end = copyEarly(scene, scene.source, 2);
            loseEarlyCopy(scene);

            scene.acceptLosses(KeepState.parse("in=" + end));

            assertThat(lastAnswer(scene, scene.source)).isEqualTo("last 5");
        }
    }

    private static void demandOneCountOfAnEarlyCopy(Scene scene, SimPartition input) {
        scene.acceptLosses(KeepState.parse(input + "=" + copyEarly(scene, input, 1)));

        assertThat(lastAnswer(scene, input)).isEqualTo("last 4");
    }

    /// Two records survive. Only the leader sees the lost one, and it is away when the worker reads new ones in its
    /// place, one for each of some lanes. Returns the offset of the first.
    private static long copyEarly(Scene scene, SimPartition input, int lanes) {
        byte[] key = keyOf(scene, 0);
        produce(input, key, "a");
        scene.pass(15);
        Node worker = scene.cluster.workers().getFirst();
        Node leader = scene.cluster.coordinators().getFirst();
        worker.machine().pause();
        produce(input, key, "b"); // It answers the fetch that is under way.
        scene.world.scheduler().runFor(50 * Scheduler.MS);
        long end = input.end();
        produce(input, key, "lost");
        scene.await(() -> new Logbook(scene.world.logbook().entries())
                .expected().stream()
                        .anyMatch(seen -> seen.partition().equals(input.name())
                                && seen.landmark().offset() >= end));
        leader.machine().pause();
        scene.world.brokers().goBack(input, end);
        IntStream.range(0, lanes).forEach(lane -> produce(input, keyOf(scene, lane), "new"));
        worker.machine().resume();
        scene.await(() -> IntStream.range(0, lanes)
                .allMatch(lane -> earlyCopy(scene, lane).isPresent()));
        leader.machine().resume();
        scene.pass(CHECKPOINTED);
        return end;
    }

    private static Optional<Stored> earlyCopy(Scene scene, int lane) {
        return scene.world.input(new LaneId(0, lane)).records().stream()
                .filter(record -> Arrays.equals(record.payload().value(), "new".getBytes(UTF_8)))
                .findFirst();
    }

    private static void loseEarlyCopy(Scene scene) {
        scene.world
                .brokers()
                .goBack(
                        scene.world.input(new LaneId(0, 0)),
                        earlyCopy(scene, 0).orElseThrow().offset());
        scene.pass(10);
    }

    private static String lastAnswer(Scene scene, SimPartition input) {
        produce(input, keyOf(scene, 0), "last");
        scene.pass(5);
        return scene.output().getLast();
    }

    private static void send(Scene scene, String value, int seconds) {
        scene.send("key", value);
        scene.pass(seconds);
    }

    private static void produce(SimPartition partition, byte[] key, String value) {
        partition.produce(new Stored.Payload(key, value.getBytes(UTF_8), Map.of()));
    }

    private static byte[] keyOf(Scene scene, int lane) {
        return IntStream.range(0, 100)
                .mapToObj(number -> ("key" + number).getBytes(UTF_8))
                .filter(key -> scene.world.layout().stage(0).laneOf(KeyHash.of(key, 0, key.length)) == lane)
                .findFirst()
                .orElseThrow();
    }
}
