package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Windows;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.KeyHash;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.log.Stored.Payload;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Events in other lanes than their keys' homes. What is right follows here from the brokers' timestamps alone.
class StraysTest {
    private static final int LANES = 4;
    private static final List<String> KEYS =
            IntStream.range(0, 16).mapToObj(key -> "k" + key).toList();

    private record Event(int round, long stampMs) {}

    /// Each key has an event a second, whose value is its round.
    private static final class Timed implements Job {
        @Override
        public String name() {
            return "timed";
        }

        @Override
        public void define(Flow flow, Params params) {
            var text = Codecs.strings();
            var events = flow.source("in", text, text);
            events.sink("seen", text);
            events.window("count", Windows.tumbling(Duration.ofSeconds(5)), Aggregate.count())
                    .map(window -> window.startMs() + " " + window.value())
                    .sink("windows", text);
            events.sessions("visit", Duration.ofMillis(1_500), Aggregate.count())
                    .map(session -> session.value().toString())
                    .sink("sessions", text);
            events.dropRepeats("once", _ -> "same", text, Duration.ofMillis(2_500))
                    .sink("firsts", text);
            flow.join("near", text, events.byKey(text), events.byKey(text), Duration.ofMillis(1_500))
                    .filter(pair -> Integer.parseInt(pair.left()) < Integer.parseInt(pair.right()))
                    .map(pair -> pair.left() + " " + pair.right())
                    .sink("pairs", text);
        }
    }

    private static final class Run implements AutoCloseable {
        final World world;
        final Cluster cluster;
        final Map<String, List<Event>> sent = new TreeMap<>();
        int rounds;

        Run(int format) {
            JobSpec spec = new JobSpec(LANES, 8, 1, 2, "secret", Map.of(), format)
                    .withTrial(format < Formats.FOURTH ? 0 : JobSpec.TRIAL_EVENTS);
            Layout layout = new Layout(Flow.graphOf(new Timed(), Map.of()), spec);
            world = World.of(layout, Setup.standard(2, 1), new Scheduler(null), new Dice(1));
            cluster = new Cluster(world);
        }

        /// @param partitioner gives a lane for a key's home and the round
        void send(int seconds, IntBinaryOperator partitioner) {
            for (int end = rounds + seconds; rounds < end; rounds++) {
                for (String key : KEYS) {
                    byte[] bytes = key.getBytes(UTF_8);
                    int home = world.layout().stage(0).laneOf(KeyHash.of(bytes, 0, bytes.length));
                    SimPartition lane = world.input(new LaneId(0, partitioner.applyAsInt(home, rounds)));
                    lane.produce(new Payload(bytes, Integer.toString(rounds).getBytes(UTF_8), Map.of()));
                    sent.computeIfAbsent(key, _ -> new ArrayList<>())
                            .add(new Event(rounds, lane.records().getLast().timestampMs()));
                }
                world.scheduler().runFor(SECOND);
            }
        }

        void sendOne(int lane, String value) {
            world.input(new LaneId(0, lane))
                    .produce(new Payload("k0".getBytes(UTF_8), value.getBytes(UTF_8), Map.of()));
        }

        /// Runs until an older job's first lane is told when the new rules begin, and returns that time.
        long awaitNewRules() {
            LaneId lane = new LaneId(0, 0);
            Signer signer = new Signer(world.layout().spec());
            for (int waitedMs = 0; waitedMs < 60_000; waitedMs += 100) {
                for (Stored stored : world.input(lane).records()) {
                    if (stored.payload().control(signer, lane) instanceof Control.Upgrade(JobVersion version)) {
                        assertThat(nowMs()).isLessThan(version.fromMs());
                        return version.fromMs();
                    }
                }
                world.scheduler().runFor(100 * MS);
            }
            throw new AssertionError("the new rules were not announced");
        }

        void passUntil(long timeMs) {
            world.scheduler().runFor((timeMs - nowMs()) * MS);
        }

        private long nowMs() {
            return world.scheduler().wallMs();
        }

        void sendWithNoWorkers(int seconds, IntBinaryOperator partitioner) {
            cluster.workers().forEach(WorkerNode::kill);
            send(seconds, partitioner);
            cluster.workers().forEach(WorkerNode::start);
            world.scheduler().runFor(30 * SECOND);
        }

        List<String> read(String sink, String key) {
            return world.brokers().partitions(sink).stream()
                    .flatMap(partition -> partition.records().stream())
                    .filter(record -> Arrays.equals(record.payload().key(), key.getBytes(UTF_8)))
                    .map(record -> new String(requireNonNull(record.payload().value()), UTF_8))
                    .toList();
        }

        void assertWindows() {
            sent.forEach((key, events) -> assertThat(read("windows", key))
                    .as("the windows of " + key)
                    .isEqualTo(events.stream()
                            .collect(groupingBy(event -> event.stampMs() / 5_000 * 5_000, TreeMap::new, counting()))
                            .entrySet()
                            .stream()
                            .map(window -> window.getKey() + " " + window.getValue())
                            .toList()));
        }

        void assertAll() {
            assertWindows();
            for (String key : KEYS) {
                assertThat(read("seen", key))
                        .isEqualTo(IntStream.range(0, rounds)
                                .mapToObj(Integer::toString)
                                .toList());
                assertThat(read("sessions", key)).containsExactly(Integer.toString(rounds));
                assertThat(read("firsts", key))
                        .isEqualTo(IntStream.range(0, rounds)
                                .filter(round -> round % 3 == 0)
                                .mapToObj(Integer::toString)
                                .toList());
                assertThat(read("pairs", key))
                        .isEqualTo(IntStream.range(1, rounds)
                                .mapToObj(round -> (round - 1) + " " + round)
                                .toList());
            }
        }

        @Override
        public void close() {
            cluster.nodes().forEach(Node::kill);
        }
    }

    private static int inTurn(int home, int round) {
        return (home + round) % LANES;
    }

    @Test
    void eventsKeepTheirTimesAndOrderFromANewJobsFirstRecord() {
        try (Run run = new Run(Formats.NEWEST)) {
            // No misplaced record lies in lane 0, so nothing but its trial has it wait for those that belong there.
            run.sendWithNoWorkers(20, (home, round) -> round % 2 == 0 ? home : 1);
            run.assertAll();
        }
    }

    @Test
    void andThroughAnOutage() {
        try (Run run = new Run(Formats.NEWEST)) {
            run.send(10, StraysTest::inTurn);
            run.sendWithNoWorkers(20, StraysTest::inTurn);
            run.assertAll();
        }
    }

    @Test
    void andIfAProvenSourceGetsAnotherPartitionerDuringOne() {
        try (Run run = new Run(Formats.NEWEST)) {
            run.send(13, (home, _) -> home);
            // Every lane has a misplaced record in the next round, and stops its time there.
            run.sendWithNoWorkers(20, StraysTest::inTurn);
            run.assertAll();
        }
    }

    @Test
    void anOlderJobKeepsThemOnceItHasTheNewRules() {
        try (Run run = new Run(Formats.THIRD)) {
            run.send(20, (home, _) -> home);
            run.send(2, StraysTest::inTurn);
            run.sendWithNoWorkers(20, StraysTest::inTurn);
            run.assertAll();
        }
    }

    @Test
    void alsoIfNoWorkerRunsWhenThoseBegin() {
        try (Run run = new Run(Formats.THIRD)) {
            long fromMs = run.awaitNewRules();
            run.cluster.workers().forEach(WorkerNode::kill);
            run.passUntil(fromMs);
            run.sendWithNoWorkers(20, (home, round) -> round % 2 == 0 ? home : 1);
            run.assertAll();
        }
    }

    @Test
    void aCopyFromJustBeforeThoseDoesNotCountEarlierThanItsRecord() {
        try (Run run = new Run(Formats.THIRD)) {
            long fromMs = run.awaitNewRules();
            run.cluster.workers().forEach(WorkerNode::kill);
            run.passUntil(fromMs - 2);
            run.sendOne(0, "0");
            run.passUntil(fromMs + 1_000);
            run.cluster.workers().forEach(WorkerNode::start);
            run.world.scheduler().runFor(10 * SECOND);

            assertThat(run.world.brokers().partitions("seen").stream()
                            .flatMap(partition -> partition.records().stream()))
                    .extracting(record -> OutputPosition.read(
                                    Slice.of(record.payload().headers().get(OutputPosition.HEADER)))
                            .timeMs())
                    .containsExactly(fromMs - 1);
        }
    }

    @Test
    void andIfItsLastMisplacedRecordCameUnderTheOldOnes() {
        try (Run run = new Run(Formats.THIRD)) {
            run.sendOne(0, "0");
            run.passUntil(run.awaitNewRules() + 10_000);
            run.send(10, (home, _) -> home);
            run.sendOne(0, "10");
            run.world.scheduler().runFor(MS);
            run.sendOne(1, "11");
            run.world.scheduler().runFor(10 * SECOND);

            assertThat(run.read("seen", "k0")).hasSize(13).endsWith("10", "11");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {Formats.THIRD, Formats.NEWEST})
    void aSourceWithNoMisplacedRecordSoonWaitsForNobody(int format) {
        try (Run run = new Run(format)) {
            if (format < Formats.FOURTH) {
                run.passUntil(run.awaitNewRules());
            }
            run.send(10, (home, _) -> home);
            run.cluster.coordinators().forEach(node -> node.machine().pause());
            run.cluster.workers().getFirst().machine().pause();
            run.send(5, (home, _) -> home);
            run.world.scheduler().runFor(100 * MS);

            assertThat(KEYS.stream().map(key -> run.read("seen", key).size()))
                    .contains(10, 15)
                    .containsOnly(10, 15);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void oneSizeLimitHoldsInEveryLane(int provingRounds) {
        try (Run run = new Run(Formats.NEWEST)) {
            run.send(provingRounds, (home, _) -> home);
            long[] offsets = IntStream.range(0, 2)
                    .mapToLong(lane ->
                            run.world.input(new LaneId(0, lane)).records().size() + 1)
                    .toArray();
            byte[] key = "k0".getBytes(UTF_8);
            for (int size : List.of(1_010_000, (4 << 20) + 1)) {
                // Lane 1 is the key's home.
                for (int lane : List.of(0, 1)) {
                    run.world
                            .input(new LaneId(0, lane))
                            .produce(new Payload(
                                    key, "0".repeat(size - key.length).getBytes(UTF_8), Map.of()));
                }
            }
            run.world.scheduler().runFor(10 * SECOND);

            assertThat(run.read("seen", "k0").stream().skip(provingRounds))
                    .extracting(String::length)
                    .containsExactly(1_009_998, 1_009_998);
            assertThat(run.world.brokers().partitions("timed.rejects").stream()
                            .flatMap(partition -> partition.records().stream())
                            .map(record -> new String(
                                    requireNonNull(record.payload().headers().get("tidewater.reason")), UTF_8)))
                    .hasSize(2)
                    .allMatch(reason -> reason.matches(
                            "the record has more than 4194304 bytes .*see offset (%d of in-0|%d of in-1).*"
                                    .formatted(offsets[0], offsets[1])));
        }
    }

    @Test
    void onlyTheVeryFirstMisplacedRecordsOfAProvenSourceCanBeLate() {
        try (Run run = new Run(Formats.NEWEST)) {
            run.send(10, (home, _) -> home);
            // In this round nothing in their home lane overtakes them.
            run.send(1, (home, _) -> home == 0 ? 1 : home);
            run.sendWithNoWorkers(20, (home, round) -> round % 2 == 0 ? home : 1);
            run.assertAll();
        }
    }

    @Test
    @KnownBug(id = "core-1", failsWith = "the windows of")
    void theFirstMisplacedRecordsOfAProvenSourceKeepTheirTimesToo() {
        try (Run run = new Run(Formats.NEWEST)) {
            run.send(10, (home, _) -> home);
            run.sendWithNoWorkers(20, (home, round) -> round % 2 == 0 ? home : 1);
            run.assertWindows();
        }
    }

    @Test
    @KnownBug(id = "core-1", failsWith = "the order of")
    void andTheirOrderOnASoundCluster() {
        try (Run run = new Run(Formats.NEWEST)) {
            run.send(10, (home, _) -> home);
            // Lane 1 is the key's home.
            run.sendOne(0, "10");
            run.world.scheduler().runFor(MS);
            run.sendOne(1, "11");
            run.world.scheduler().runFor(10 * SECOND);

            assertThat(run.read("seen", "k0")).hasSize(12).as("the order of k0").endsWith("10", "11");
        }
    }

    @Test
    @KnownBug(id = "trace-4", failsWith = "outputs without a leader")
    void aSourceThatWaitsNeedsNoLeader() {
        try (Run run = new Run(Formats.NEWEST)) {
            run.send(5, StraysTest::inTurn);
            assertThat(run.read("seen", "k0")).hasSize(5);
            run.cluster.coordinators().forEach(node -> node.machine().pause());
            run.send(5, (home, _) -> home);

            assertThat(run.read("seen", "k0")).as("outputs without a leader").hasSize(10);
        }
    }

    @Test
    void aLookupWaitsForTheEventsThatALaneHoldsBack() {
        try (Scene scene = new Scene(Setup.standard(2, 1), 2)) {
            scene.pass(5);
            byte[] key = "k0".getBytes(UTF_8);
            int home = scene.world.layout().stage(0).laneOf(KeyHash.of(key, 0, key.length));
            scene.world.input(new LaneId(0, 1 - home)).produce(new Payload(key, key, Map.of()));
            scene.pass(5);

            scene.world.input(new LaneId(0, home)).produce(new Payload(key, key, Map.of()));
            var answer = scene.leader().lookup(0, key);
            scene.await(answer::isDone);

            assertThat(answer.join().values()).containsValue("2");
        }
    }

    @Test
    void eventsThatALaneHoldsBackCountAsLag() {
        try (Run run = heldBack()) {
            assertThat(run.cluster.leader().status().workers())
                    .as("the lag of held events")
                    .anyMatch(worker -> worker.lagMs() > 5_000);
        }
    }

    @Test
    void aLaterStageThatIsFarBehindShowsNoValues() {
        try (Run run = heldBack()) {
            var answer = run.cluster.leader().lookup(1, "k0".getBytes(UTF_8));
            run.world.scheduler().runFor(5 * SECOND);

            assertThat(answer.resultNow().values())
                    .as("the values of a stage that lacks saved input")
                    .isNull();
        }
    }

    /// One broker's clock is set back, so ten seconds of the other lanes' events wait for its lane.
    private static Run heldBack() {
        Run run = new Run(Formats.NEWEST);
        run.send(10, StraysTest::inTurn);
        run.world.input(new LaneId(0, 0)).setClock(ms -> ms - 3_600_000);
        run.send(10, (home, _) -> home);
        assertThat(run.read("seen", "k0")).hasSizeLessThan(12);
        return run;
    }
}
