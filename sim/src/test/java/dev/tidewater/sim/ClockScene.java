package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.State;
import dev.tidewater.api.Windows;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.savepoint.Savepoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/// A job of two lanes that answers each event with the time that it was given, and counts all events in windows of a
/// later stage. It knows when each event was really sent.
final class ClockScene implements AutoCloseable {
    private static final int LANES = 2;

    private record Timing(Partitioning partitioning) implements Job {
        @Override
        public String name() {
            return "job";
        }

        @Override
        public void define(Flow flow, Params params) {
            var events = flow.source("in", Codecs.strings(), Codecs.strings(), partitioning);
            events.process("time", new KeyedFunction<String, String, String>() {
                        @Override
                        public List<State> states() {
                            return List.of();
                        }

                        @Override
                        public void onEvent(String value, Context<String, String> context) {
                            context.emit(value + " " + context.timeMs());
                        }
                    })
                    .sink("times", Codecs.strings());
            events.keyBy("all", _ -> "all", Codecs.strings(), Codecs.strings())
                    .window("count", Windows.tumbling(Duration.ofSeconds(2)), Aggregate.count())
                    .map(window -> window.startMs() + " " + window.value())
                    .sink("windows", Codecs.strings());
        }
    }

    World world;
    Cluster cluster;
    private final Ledgers seen;

    /// The first lane.
    final SimPartition source;

    /// By the events' numbers.
    final List<Long> sentMs = new ArrayList<>();

    ClockScene(Partitioning partitioning) {
        this(partitioning, Formats.NEWEST);
    }

    ClockScene(Partitioning partitioning, int format) {
        this(partitioning, format, Setup.standard(2, 1));
    }

    ClockScene(Partitioning partitioning, int format, Setup setup) {
        JobSpec spec = new JobSpec(LANES, 4, 1, 1, "secret", Map.of(), format);
        Layout layout = new Layout(Flow.graphOf(new Timing(partitioning), Map.of()), spec);
        world = World.of(layout, setup, new Scheduler(null), new Dice(1));
        seen = new Ledgers(layout, world.brokers(), world.scheduler());
        cluster = new Cluster(world);
        source = world.input(new LaneId(0, 0));
    }

    long trueMs() {
        return Scheduler.EPOCH_MS + world.scheduler().nowNs() / Scheduler.MS;
    }

    void pass(int seconds) {
        world.scheduler().runFor(seconds * Scheduler.SECOND);
    }

    /// Sends ten events a second, under eight keys.
    void sendFor(int seconds) {
        for (int count = 0; count < 10 * seconds; count++) {
            byte[] key = ("key" + sentMs.size() % 8).getBytes(UTF_8);
            byte[] number = Integer.toString(sentMs.size()).getBytes(UTF_8);
            int lane = world.layout().stage(0).laneOf(KeyHash.of(key, 0, key.length));
            world.input(new LaneId(0, lane)).produce(new Stored.Payload(key, number, Map.of()));
            sentMs.add(trueMs());
            world.scheduler().runFor(Scheduler.SECOND / 10);
        }
    }

    /// The numbers of the events that have been answered, once for each answer.
    List<Long> answered() {
        return rows("times").map(row -> row[0]).sorted().toList();
    }

    List<Long> sent() {
        return LongStream.range(0, sentMs.size()).boxed().toList();
    }

    /// How far the time in each event's last answer is from when it was sent, at worst.
    long worstErrorMs() {
        return worstErrorMs(0);
    }

    long worstErrorMs(int firstEvent) {
        return lastByFirstWord("times").entrySet().stream()
                .filter(row -> row.getKey() >= firstEvent)
                .mapToLong(row -> Math.abs(row.getValue() - sentMs.get(Math.toIntExact(row.getKey()))))
                .max()
                .orElseThrow();
    }

    /// The last count of each window that has closed, by its start.
    Map<Long, Long> windows() {
        return lastByFirstWord("windows");
    }

    long eventsInWindows() {
        return windows().values().stream().mapToLong(Long::longValue).sum();
    }

    /// With every count that has been sent for a window.
    long eventsInAllWindows() {
        return rows("windows").mapToLong(row -> row[1]).sum();
    }

    private Map<Long, Long> lastByFirstWord(String topic) {
        return rows(topic).collect(Collectors.toMap(row -> row[0], row -> row[1], (_, later) -> later));
    }

    private Stream<long[]> rows(String topic) {
        return world.brokers().partitions(topic).stream()
                .flatMap(partition -> partition.records().stream())
                .map(record -> new String(requireNonNull(record.payload().value()), UTF_8))
                .map(text -> Arrays.stream(text.split(" "))
                        .mapToLong(Long::parseLong)
                        .toArray());
    }

    Coordinator leader() {
        return requireNonNull(cluster.leader());
    }

    List<String> problems() {
        return leader().status().problems();
    }

    /// Does what `down`, `savepoint offline` and `up --from` do. Returns false if the savepoint is refused.
    boolean restoreOffline(Runnable whileDown) throws IOException {
        Savepoint savepoint = new Offline(cluster, seen).save(whileDown).orElse(null);
        if (savepoint == null) {
            return false;
        }
        Layout layout = world.layout();
        Restoration start = new Restoration(
                "",
                "",
                savepoint.job().timeMs(),
                Restoration.FirstState.NONE,
                2,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Restoration.Inheritance.NONE);
        Layout next = new Layout(layout.graph(), new JobSpec(LANES, 6, 1, 2, "another", Map.of()).restoredBy(start));
        world = world.restored(
                next, savepoint, savepoint.succession(layout.spec(), Set.of("in", "times", "windows", "job.rejects")));
        cluster = new Cluster(world);
        return true;
    }

    void killAll() {
        cluster.nodes().forEach(Node::kill);
    }

    void startAll() {
        cluster.nodes().forEach(Node::start);
    }

    @Override
    public void close() {
        killAll();
    }
}
