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
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.Windows;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.log.Stored.Payload;
import dev.tidewater.sim.workload.Editions;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;

/// A cluster whose job has every operator that depends on time, and whose producers may misplace records. What is
/// right follows from the brokers' timestamps alone.
final class TimedRun implements AutoCloseable {
    static final int LANES = 4;
    static final List<String> KEYS =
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

    final World world;
    final Cluster cluster;
    private final Map<String, List<Event>> sent = new TreeMap<>();
    int rounds;

    TimedRun(Partitioning partitioning) {
        this(Formats.NEWEST, partitioning);
    }

    TimedRun(int format) {
        this(format, Partitioning.ANY);
    }

    TimedRun(int format, Partitioning partitioning) {
        JobSpec spec = new JobSpec(LANES, 8, 1, 2, "secret", Map.of(), format)
                .withTrial(format == Formats.FOURTH ? JobSpec.TRIAL_EVENTS : 0);
        Layout layout = new Layout(Editions.declaring(Flow.graphOf(new Timed(), Map.of()), partitioning), spec);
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
        world.input(new LaneId(0, lane)).produce(new Payload("k0".getBytes(UTF_8), value.getBytes(UTF_8), Map.of()));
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

    /// Has the job declare a partitioning, from some time after the present on.
    void upgrade(Partitioning partitioning, long noticeMs) {
        int number = JobVersion.newestOf(cluster.leader().status().upgrades().versions())
                        .number()
                + 1;
        var _ = cluster.leader().upgrade(number, partitioning.name(), nowMs() + noticeMs);
    }

    /// Has one lane begin the second version at a time of its own, as one does that hears of it late.
    void announce(int index, Partitioning partitioning, long noticeMs) {
        LaneId lane = new LaneId(0, index);
        Actor sender = cluster.coordinators().getFirst().machine().newActor();
        sender.start(() -> SECOND);
        new Control.Upgrade(new JobVersion(JobVersion.FIRST + 1, partitioning.name(), nowMs() + noticeMs))
                .appendTo(
                        world.brokers()
                                .connect(sender)
                                .appender(world.input(lane).name()),
                        new Signer(world.layout().spec()),
                        lane);
    }

    List<String> reasons() {
        return world.brokers().partitions("timed.rejects").stream()
                .flatMap(partition -> partition.records().stream())
                .map(record ->
                        new String(requireNonNull(record.payload().headers().get("tidewater.reason")), UTF_8))
                .toList();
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

    static int inTurn(int home, int round) {
        return (home + round) % LANES;
    }
}
