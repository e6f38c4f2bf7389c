package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.core.restore.Handover;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node.Source;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.log.SimFacts;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/// A job that tests save and restore, on the same brokers or on others. It answers each record of `in` with its
/// value, a space and the count of its key's records.
final class Shop implements AutoCloseable {
    static final Codec<String> TEXT = Codecs.strings();
    private static final String PLACE = "place";

    /// Reads `in`, and may do more before the count.
    interface Reading extends Function<Flow, KeyedStream<String, String>> {}

    private record Counting(String name, Reading reading) implements Job, KeyedFunction<String, String, String> {
        private static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());

        @Override
        public void define(Flow flow, Params params) {
            reading.apply(flow).process("count", this).sink("out", TEXT);
        }

        @Override
        public List<State> states() {
            return List.of(COUNT);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            long count = requireNonNullElse(context.get(COUNT), 0L) + 1;
            context.put(COUNT, count);
            context.emit(value + " " + count);
        }
    }

    final Scheduler scheduler = new Scheduler(null);
    Cluster cluster;

    /// For the first job.
    final Offline offline;

    /// Whether the leader's work on savepoints' files gets done.
    boolean doesChores = true;

    /// What the last restore has told the operator.
    List<String> advice = List.of();

    Shop(int lanes, Reading reading) {
        this(lanes, graphOf(reading));
    }

    Shop(int lanes, Graph graph) {
        this(lanes, graph, Formats.NEWEST, Map.of());
    }

    /// For a job that was created with a format, and finds a record in some of its topics when it starts.
    Shop(int lanes, Graph graph, int format, Map<String, Stored.Payload> found) {
        this(lanes, graph, format, found, _ -> {});
    }

    /// One lane, in a job that keeps an earlier format.
    static Shop heldAt(int format, Reading reading) {
        return heldAt(format, 1, reading);
    }

    static Shop heldAt(int format, int lanes, Reading reading) {
        return new Shop(lanes, graphOf(reading), format, Map.of(), Cluster::holdFormat);
    }

    private Shop(int lanes, Graph graph, int format, Map<String, Stored.Payload> found, Consumer<Cluster> prepare) {
        World world = kafkaFor(new Layout(graph, specOf(lanes, startsOf(graph), format)));
        found.forEach((topic, record) -> first(world, topic).produce(record));
        Ledgers seen = new Ledgers(world.layout(), world.brokers(), scheduler);
        cluster = new Cluster(world);
        prepare.accept(cluster);
        offline = new Offline(cluster, seen);
        scheduler.every(50 * Scheduler.MS, () -> {
            if (doesChores) {
                Archivist.doChores(cluster);
            }
        });
        pass(10);
    }

    static Graph graphOf(Reading reading) {
        return Flow.graphOf(new Counting("job", reading), Map.of());
    }

    private static Map<String, List<Long>> startsOf(Graph graph) {
        return graph.nodes().stream()
                .flatMap(node -> Stream.ofNullable(node instanceof Source source ? source.bridgedTopic() : null))
                .collect(toMap(topic -> topic, _ -> List.of(0L)));
    }

    private JobSpec specOf(int lanes, Map<String, List<Long>> starts, int format) {
        return new JobSpec(lanes, lanes, 1, 1, "secret" + scheduler.nowNs(), starts, format);
    }

    private World kafkaFor(Layout layout) {
        World world = World.of(layout, Setup.standard(2, 2).withRealState(), scheduler, new Dice(1));
        layout.existingTopics().forEach(topic -> world.brokers().partition(new Partition(topic, 0)));
        return world;
    }

    /// Empty brokers, on which no job runs.
    World anotherKafka() {
        return kafkaFor(kafka().layout());
    }

    World kafka() {
        return cluster.world();
    }

    void pass(int seconds) {
        scheduler.runFor(seconds * Scheduler.SECOND);
    }

    void await(BooleanSupplier isDone) {
        Scene.await(scheduler, isDone);
    }

    static SimPartition first(World kafka, String topic) {
        return kafka.brokers().partition(new Partition(topic, 0));
    }

    void send(World kafka, String topic, String value) {
        first(kafka, topic).produce(recordOf(value));
    }

    void send(World kafka, String topic, String value, long stampMs) {
        first(kafka, topic).replay(0, stampMs, recordOf(value));
    }

    /// All records have one key.
    private static Stored.Payload recordOf(String value) {
        return new Stored.Payload("key".getBytes(UTF_8), value.getBytes(UTF_8), Map.of());
    }

    static List<String> read(World kafka, String topic) {
        return kafka.brokers().partitions(topic).stream()
                .flatMap(partition -> partition.records().stream())
                .map(record -> new String(requireNonNull(record.payload().value()), UTF_8))
                .toList();
    }

    Coordinator leader() {
        return requireNonNull(cluster.leader());
    }

    /// Makes room for another.
    void deleteSavepoint() throws IOException {
        CheckpointStore place = cluster.archive().at(PLACE);
        place.deleteAll("savepoint", place.list("savepoint"));
    }

    void ask(boolean stops) {
        await(leader().savepoints().take(PLACE, stops, 0)::isDone);
    }

    SavepointRun run() {
        return leader().savepoints().view().runs().getLast();
    }

    Savepoint awaitSavepoint() throws IOException {
        await(() -> cluster.leader() != null && run().state().isOver());
        return Savepoint.open(cluster.archive().at(PLACE));
    }

    Savepoint stop() throws IOException {
        ask(true);
        return awaitSavepoint();
    }

    void restore(Savepoint savepoint, World target, Allowances allowed) {
        restore(
                savepoint,
                target,
                allowed,
                kafka().layout().graph(),
                kafka().layout().spec().lanes());
    }

    /// A refusal changes nothing.
    void restore(Savepoint savepoint, World target, Allowances allowed, Graph graph, int lanes) {
        Layout old = kafka().layout();
        boolean replaces = target.equals(kafka());
        Set<String> shared = Stream.concat(old.topics().stream().map(Topic::name), old.existingTopics().stream())
                .filter(_ -> replaces)
                .collect(toSet());
        Handover handover = new Handover(
                new SimFacts(target.brokers()),
                savepoint.succession(old.spec(), shared),
                old,
                savepoint.manifest().landmarks(),
                allowed);
        List<String> none = List.of();
        Layout next = handover.layoutOf(
                graph,
                specOf(lanes, handover.bridgeStarts(startsOf(graph), none), Formats.NEWEST),
                new Restoration(
                        "",
                        "",
                        savepoint.job().timeMs(),
                        Restoration.FirstState.NONE,
                        old.spec().incarnation() + 1,
                        none,
                        none,
                        List.of(),
                        none,
                        Restoration.Inheritance.NONE));
        handover.check(next, replaces);
        advice = handover.whatIsLeft(next);
        close();
        cluster = new Cluster(target.restored(next, savepoint, handover.succession()));
        pass(30);
    }

    @Override
    public void close() {
        cluster.nodes().forEach(Node::kill);
    }
}
